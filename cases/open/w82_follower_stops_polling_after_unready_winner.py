"""A follower whose verified tip came only from an unready peer sends no packet for about a minute.

1. Start 24 honest peers, 3 monitors and 2 entry machines. One miner has most of the hash rate. Start 24 followers with an interval of 1 s.
2. Cut that miner off from the other nodes, but not from the wallets. It mines until it notices that, and becomes unready.
3. Reconnect it 3 s later. The other nodes take its blocks, and the chain grows again.

Expected: each follower keeps polling, so the packet record has no gap of over 20 s.
Control: SKIP_FAULT=1 omits steps 2 and 3. The trigger depends on the draws, so about one run in five passes without a fix.
"""
import itertools
import json
import subprocess
import time
from pathlib import Path

import lab
from monitored_network import MonitoredNetwork, get_setting

network = MonitoredNetwork(mining_interval="9s", unlisted_count=0)
miner = network.miners[0]
miner.arguments = ["--mine", "--mining-interval", "700ms"]
phones = [network.add_phone() for _ in range(24)]
network.start_link()
network.start_nodes()
updates = [[] for _ in phones]


def record_updates(index: int) -> None:
    command = phones[index].build_command("sync", "--json", "--follow", "--interval", "1s", "--network", "network.toml", "--state", f"{index}.state")
    for line in lab.start_process(*command, stdout=subprocess.PIPE).stdout:
        updates[index].append({**json.loads(line), "time": time.time()})


for index in range(len(phones)):
    lab.start_thread(record_updates, index)
time.sleep(5)
if not get_setting("SKIP_FAULT", 0):
    network.set_partition([miner.host], [node.host for node in network.honest_nodes if node is not miner])
    assert lab.wait_until(lambda: not miner.get_status()["ready"], 60), "the isolated miner stayed ready"
    time.sleep(3)
    network.set_partition()
time.sleep(40)
packets, end, longest_gaps = [line.split() for line in Path("packets.txt").read_text().splitlines()], time.time(), []
for index, own in enumerate(updates):
    times = sorted(float(packet[0]) for packet in packets if packet[1] == str(index) and packet[3:4] == ["0"])
    gap, start = max((second - first, first) for first, second in itertools.pairwise([*times, end]))
    update = [update for update in own if update["time"] < start + 1][-1]
    longest_gaps.append(round(gap))
    print(f"follower {index}: {gap:.0f} s without a packet after {update['status']} with the outcomes {sorted({peer['outcome'] for peer in update['peers']})}")
lab.report_result(max(longest_gaps) <= 20, f"longest times without a poll: {longest_gaps} s")

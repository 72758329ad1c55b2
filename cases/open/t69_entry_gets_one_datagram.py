"""A listed entry gets one UDP hello and no other attempt, so a phone without UDP verifies the lighter side although it reaches that entry by TCP (design 1.4).

Steps: 8 peers, 3 monitors and an entry, all honest. The entry and the miner are cut off from the other nodes until they lead by 50 blocks.
A phone whose network blocks UDP syncs 8 times without a state, and then 3 times with one.
Expected: every sync adopts the heavier tip or refuses. Control: a phone with UDP.
"""
import collections
import time
import lab
from monitored_network import MonitoredNetwork
from shaped_link import run_sync

network = MonitoredNetwork(honest_count=8, miner_count=0, entry_count=1)
entry, miner = network.entries[0], network.unlisted[0]
miner.arguments += ["--mine", "--mining-interval", "400ms"]
for blocks_udp in (False, True):
    network.add_phone().profile = {"delay": 0.02, "blocks_udp": blocks_udp}
network.start_link()
network.start_nodes()
network.set_partition([entry.host, miner.host], [node.host for node in network.peers + network.monitors])
get_height = lambda node: node.get_status()["tip"]["height"]
assert lab.wait_until(lambda: time.sleep(1) or get_height(entry) > get_height(network.peers[0]) + 50, 120), "the entry has no lead of 50 blocks"
lighter_count = 0
for phone in network.phones:
    counts = collections.Counter()
    for arguments in [[]] * 8 + [["--state", "wallet.state"]] * 3 * phone.profile["blocks_udp"]:
        height, result = get_height(entry), run_sync(phone, *arguments)
        outcome = result["reason"] or ("lighter" if result["tip"]["height"] < height - 32 else "heavier")
        counts[outcome, "stored" if arguments else "new", f"entry contacted: {any(row[1] == entry.host for row in result['packets'])}"] += 1
        lighter_count += outcome == "lighter"
        time.sleep(0.2)
    print(phone.profile, dict(counts))
lab.report_result(lighter_count == 0, f"{lighter_count} syncs verified the lighter tip")

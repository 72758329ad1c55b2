"""On an idle network, ordinary loss on the phone's link drops an honest entry's signed heavier claim, and the lighter side is verified.

Steps: 8 peers, 3 monitors and an entry, all honest. The entry and the faster miner are cut off from the other nodes until they lead by
50 blocks. Phones with a round trip of 60 ms and 0%, 5% or 10% loss each way sync. Only syncs that the entry has answered count.
Expected: none of them verifies the lighter tip. Controls: the phones without loss; and WITHOUT_TRIGGER=1, which lists the entry as a peer.
"""
import collections
import concurrent.futures
import os
import time
import lab
from monitored_network import MonitoredNetwork
from shaped_link import run_sync

network = MonitoredNetwork(honest_count=8, miner_count=1, mining_interval="4s", entry_count=1)
entry, miner = network.entries[0], network.unlisted[0]
miner.arguments += ["--mine", "--mining-interval", "400ms"]
for loss in [0, 0] + [0.05, 0.1] * 6:
    network.add_phone().profile = {"delay": 0.03, "loss": loss}
network.start_link()
network.start_nodes()
network.set_partition([entry.host, miner.host], [node.host for node in network.peers + network.monitors])
get_height = lambda node: node.get_status()["tip"]["height"]
assert lab.wait_until(lambda: time.sleep(1) or get_height(entry) > get_height(network.peers[0]) + 50, 120), "the entry has no lead of 50 blocks"
network_file = lab.write_network_file(node.peer for node in network.peers[:7] + [entry]) if os.environ.get("WITHOUT_TRIGGER") else "network.toml"
counts = collections.defaultdict(collections.Counter)


def run_syncs(phone):
    for _ in range(20):
        height, result = get_height(entry), run_sync(phone, "--timeout", "20s", network_file=network_file)
        kinds = {kind for _, host, is_from_node, kind, *_ in result["packets"] if host == entry.host and is_from_node}
        stage = "claim" if "91" in kinds else "hello" if kinds & {"95", "9d"} else "no answer"
        outcome = result["reason"] or ("lighter" if result["tip"]["height"] < height - 32 else "heavier")
        counts[phone.profile["loss"]][f"{outcome} after {stage}"] += 1
        if outcome == "lighter" and stage != "no answer":
            print(f"{result['elapsed_ms']:.0f} ms:", *(f"{row[0]:.2f}{'<' if row[2] else '>'}{row[3]}" for row in result["packets"] if row[1] == entry.host))
        time.sleep(0.3)


with concurrent.futures.ThreadPoolExecutor(len(network.phones)) as pool:
    list(pool.map(run_syncs, network.phones))
lab.report_result(not any(count["lighter after claim"] + count["lighter after hello"] for count in counts.values()), f"by loss: { {loss: dict(count) for loss, count in sorted(counts.items())} }")

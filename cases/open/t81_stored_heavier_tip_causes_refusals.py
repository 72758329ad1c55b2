"""A wallet that has adopted the heavier side from its entry refuses every later call, although that entry still serves it.

Steps: 8 peers, 3 monitors and an entry. The entry and the miner are cut off from the other nodes until they lead by 50 blocks.
One wallet with a state file syncs four times. Expected: all four adopt the entry's tip. Control: a new wallet beside each of them.
"""
import time
import core_lab
import lab

lab.generate_history()
peers, monitors, entry, miner = core_lab.create_members(1, 8), core_lab.create_members(31, 3), core_lab.Member(40), core_lab.Member(41)
core_lab.write_network(peers, monitors, [entry])
miner.start_node("--mine", "--mining-interval", "500ms")
for node in peers + monitors + [entry]:
    node.start_node()
core_lab.wait_for_network(peers + [entry, miner], monitors)
core_lab.set_drop_rules(*core_lab.build_partition_rules([entry, miner], peers + monitors))
assert lab.wait_until(lambda: time.sleep(1) or entry.get_tip()["height"] >= peers[0].get_tip()["height"] + 50, 100), "the entry does not lead by 50 blocks"
results = []
for _ in range(4):
    results.append(lab.run_client("network.toml", "--state", "wallet.state"))
    print("with a state:", lab.describe_sync(results[-1]), "| new:", lab.describe_sync(lab.run_client("network.toml")), "|", results[-1]["message"], results[-1]["can_retry"])
    time.sleep(2)
lab.report_result(all(result["status"] == "verified" for result in results), str(core_lab.count_outcomes(results)))

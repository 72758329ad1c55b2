"""A wallet asks only the first machine of a monitor that attests a heavier chain, and verifies the lighter tip if that one is unreachable.

Steps: Monitor 1 and an unlisted miner lead by 50 blocks. The wallet has no IPv6 route, and reaches monitor 1 by IPv4.
Expected: no sync verifies the lighter tip. Controls: the IPv4 address is listed first; and a name with both records.
"""
import time
import core_lab
import lab

lab.generate_history()
peers, monitors, miner = core_lab.create_members(1, 10), core_lab.create_members(31, 3), core_lab.Member(40)
core_lab.write_network(peers, monitors)
miner.start_node("--mine", "--mining-interval", "300ms")
for node in peers + monitors:
    node.start_node()
core_lab.wait_for_network(peers + [miner], monitors)
monitor = monitors[0]
lab.start_name_server({"dual.example": ["2001:db8::1", monitor.host], "replicas.example": ["127.0.1.99", monitor.host]})
core_lab.set_drop_rules(*(rule + " meta l4proto tcp" for rule in core_lab.build_partition_rules([miner, monitor], peers + monitors[1:])))
assert lab.wait_until(lambda: time.sleep(1) or monitor.get_tip()["height"] >= peers[0].get_tip()["height"] + 50, 100), "the monitor does not lead by 50 blocks"
total_count = 0
for hosts in (["[2001:db8::1]", monitor.host], ["replicas.example"], [monitor.host, "[2001:db8::1]"], ["dual.example"]):
    core_lab.write_network(peers, [f"{monitor.key}@{host}:7400" for host in hosts] + monitors[1:], path="wallet.toml")
    height, results = monitor.get_tip()["height"], core_lab.run_syncs(12, network_file="wallet.toml", parallelism=4)
    lighter_count = sum(result["status"] == "verified" and result["tip"]["height"] < height - 32 for result in results)
    total_count += lighter_count
    print(f"{hosts}: {lighter_count} of 12 lighter; {core_lab.count_outcomes(results)}")
lab.report_result(total_count == 0, f"{total_count} syncs verified the lighter tip")

"""Three listed nodes. Miner 0 is stopped while miner 2 adds 40 blocks and dies. Hours later miner 0 starts beside node 1, with its own intact disk."""
from node_lab import *

OUTAGE_SECONDS = 3 * 3600
generate_history("--end-time", int(time.time()) - OUTAGE_SECONDS)
network_file, old_clock = write_network_file(map(format_peer, range(3))), build_clock_wrapper(f"-{OUTAGE_SECONDS}")
nodes = [FullNode(index, network_file=network_file, wrapper=old_clock) for index in range(3)]
assert wait_until(lambda: all(node.get_status()["ready"] for node in nodes))
nodes[0].stop_process()
nodes[2].restart_process("--mine", "--mining-interval", "300ms")
assert wait_until(lambda: nodes[1].get_tip()["height"] >= 20_040, 120)
for node in nodes[1:]:
    node.stop_process()
nodes[0].arguments = ("--mine", "--mining-interval", "300ms")
for node in nodes[:2]:
    node.wrapper = ()
    node.start_process()
has_mined = wait_until(lambda: nodes[0].get_tip()["height"] > 20_060, 100)
report_result(has_mined, f"mined: {has_mined}; {[node.get_status()['warnings'] for node in nodes[:2]]}")

"""`trusted_tip` does not release a miner whose only running peer is a restored miner.

Steps: three listed nodes, of which 0 and 1 mine. Node 2 is gone. Node 1 is restored from a backup, and the tip is 20 minutes old.
Node 0 reports `unheard_peers`, so the operator sets its `trusted_tip` to the message's hash, as the manual says.

Expected: node 0 adds a block within 90 s.
Control: with WITHOUT_TRIGGER=1 the restored node 1 does not mine.
"""
from node_lab import *

generate_history("--end-time", int(time.time()) - 1200, block_count=2000)
network_file = write_network_file(map(format_peer, range(3)))
FullNode(1, network_file=network_file).stop_process()
run_command("backup", "--data-directory", "data-1", "--output-directory", "backup")
run_command("restore", "--backup-directory", "backup", "--data-directory", "data-1")
other_node = FullNode(1, *["--mine"] * (not os.environ.get("WITHOUT_TRIGGER")), network_file=network_file)
miner = FullNode(0, "--mine", network_file=network_file)
tip_hash = miner.get_tip()["hash"]
assert wait_until(lambda: tip_hash in str(miner.get_status()["warnings"])), "the miner does not ask for trusted_tip"
miner.restart_process("--mine", "--trusted-tip", tip_hash)
has_mined = wait_until(lambda: miner.get_tip()["height"] > 2000, 90)
report_result(has_mined, f"node 0 is at height {miner.get_tip()['height']} and reports {miner.get_status()['warnings']}; node 1 reports {[text[:110] for text in other_node.get_status()['warnings']]}")

"""A restored miner ignores a new, correct `trusted_tip` at every restart if another value was set at its first start.

Steps: a lone miner has the `trusted_tip` of its network's start. It mines, is backed up, and is restored 20 minutes later.
Its message asks for the restored tip's hash. The operator replaces the old value with that hash, and restarts.

Expected: the miner adds a block within 25 s, because that value was not "already set at the first start after a restore".
Control: with WITHOUT_TRIGGER=1 the first start after the restore has no `trusted_tip`.
"""
from node_lab import *

generate_history("--end-time", int(time.time()) - 2400, block_count=2000)
miner = FullNode(0, wrapper=build_clock_wrapper("-1200"))
old_arguments = ["--trusted-tip", miner.get_tip()["hash"]]
miner.restart_process("--mine", *old_arguments)
assert wait_until(lambda: miner.get_tip()["height"] > 2000), "the miner did not start"
miner.stop_process()
run_command("backup", "--data-directory", "data-0", "--output-directory", "backup")
shutil.rmtree("data-0")
run_command("restore", "--backup-directory", "backup", "--data-directory", "data-0")
miner = FullNode(0, "--mine", *([] if os.environ.get("WITHOUT_TRIGGER") else old_arguments))
tip = miner.get_tip()
assert wait_until(lambda: tip["hash"] in str(miner.get_status()["warnings"])), "the miner does not ask for trusted_tip"
miner.restart_process("--mine", "--trusted-tip", tip["hash"])
has_mined = wait_until(lambda: miner.get_tip() != tip, 25)
report_result(has_mined, f"with trusted_tip {tip['hash'][:12]}, the miner has added {miner.get_tip()['height'] - tip['height']} blocks and reports {miner.get_status()['warnings']}")

"""A restored miner does not wait for a listed entry that has the only copy of stable blocks.

The three listed peers are restored from the miner's backup. Node 2, listed with ROLE (entry, or the controls: monitor and peer), has a newer
payment with 40 confirmations, and is unreachable for 170 s.
"""
from node_lab import *

OUTAGE_SECONDS, ROLE = 20 * 3600, os.environ.get("ROLE", "entry")


def confirm_payment() -> dict:
    return run_client(network_file, "--transaction", payment_id, "--state", "state", command="confirm")


def have_same_tip(nodes: list[FullNode]) -> bool:
    return all(node.get_status()["ready"] and node.get_tip() == nodes[0].get_tip() for node in nodes)


generate_history("--end-time", int(time.time()) - OUTAGE_SECONDS)
network_file, old_clock = write_network_file(map(format_peer, (0, 1, 3))), build_clock_wrapper(f"-{OUTAGE_SECONDS}")
run_command("network-file", "--network", network_file, "--output", network_file, f"--{ROLE}", format_peer(2))
nodes = [FullNode(index, network_file=network_file, wrapper=old_clock) for index in range(4)]
miner, holder = nodes[0], nodes[2]
assert wait_until(lambda: have_same_tip(nodes)), "the nodes are not ready"
run_command("backup", "--data-directory", miner.data_directory, "--output-directory", "backup")
miner.restart_process("--mine", "--mining-interval", "300ms")
payment_id = miner.request_json("/v1/transactions", b"pay 5")["id"]
assert wait_until(lambda: holder.get_tip()["height"] >= 20_040, 90), miner.get_status()
time.sleep(3)
before = confirm_payment()
assert before["block"]["height"] <= before["sync"]["stable_tip"]["height"], before
for node in nodes:
    node.stop_process()

for node in (miner, nodes[1], nodes[3]):
    run_command("restore", "--backup-directory", "backup", "--data-directory", node.data_directory)
# The 20 hours are a step of the fake clock, and not of the uptime.
Path(miner.data_directory, "mining-clock.json").unlink(missing_ok=True)
set_partition([0, 1, 3], [2])
miner.arguments, start_time = ("--mine", "--mining-interval", "300ms"), time.monotonic()
for node in nodes:
    node.wrapper = ()
    node.start_process()
if wait_until(lambda: miner.get_tip()["height"] > 20_000, 170):
    print(f"the miner extended its old tip {time.monotonic() - start_time:.0f} s after its start")
    time.sleep(max(0, start_time + 170 - time.monotonic()))
else:
    print("the miner waits:", miner.get_status()["reason"])
set_partition([], [])
wait_until(lambda: miner.get_status()["tip_timestamp"] > time.time() - 700 and have_same_tip(nodes), 60)
after = confirm_payment()
reorg = after["sync"]["reorg"]
depth = before["sync"]["tip"]["height"] - reorg["common_block"]["height"] if reorg else 0
report_result(after["block"] == before["block"], f"a stable payment with {before['confirmation_count']} confirmations at height {before['block']['height']} "
                                                 f"is {after['payment_status']} at {(after['block'] or {}).get('height')} after a reorg of {depth} blocks")

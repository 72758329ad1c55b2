"""A miner that has lost its whole disk still obeys an earlier `trusted_tip`, and reverses a stable payment.

Steps: three listed nodes. Node 1 is stopped at the history's tip, which the miner has as `trusted_tip`. The miner adds a payment and 36 blocks,
which node 2 has. 20 hours later the miner starts with an empty data directory, beside node 1, while node 2 is unreachable for 25 s.
With REINSTALL=1 it starts with a new copy of the history instead.

Expected: the payment that a wallet has seen as stable keeps its block.
Control: with WITHOUT_TRIGGER=1 only the log and the segments are lost, so that the node ignores the same `trusted_tip`.
"""
from node_lab import *

OUTAGE_SECONDS = 20 * 3600


def confirm_payment() -> dict:
    return run_client(network_file, "--state", "state", "--transaction", payment_id, command="confirm")


def have_same_tip(nodes: list[FullNode]) -> bool:
    return all(node.get_status()["ready"] and node.get_tip() == nodes[0].get_tip() for node in nodes)


generate_history("--end-time", int(time.time()) - OUTAGE_SECONDS)
network_file, old_clock = write_network_file(map(format_peer, range(3))), build_clock_wrapper(f"-{OUTAGE_SECONDS}")
miner, lagging, current = nodes = [FullNode(index, network_file=network_file, wrapper=old_clock) for index in range(3)]
assert wait_until(lambda: have_same_tip(nodes)), "the nodes are not ready"
trust_arguments = ["--trusted-tip", miner.get_tip()["hash"]]
lagging.stop_process()
payment_id = miner.request_json("/v1/transactions", b"pay 5")["id"]
miner.restart_process("--mine", "--mining-interval", "300ms", *trust_arguments)
assert wait_until(lambda: current.get_tip()["height"] >= 20_036, 60), "the miner did not add 36 blocks"
miner.restart_process()
assert wait_until(lambda: have_same_tip([miner, current])), "nodes 0 and 2 are not ready"
before = confirm_payment()
assert before["block"]["height"] <= before["sync"]["stable_tip"]["height"], f"the block {before['block']} is above the stable tip"
miner.stop_process(), current.stop_process()

if os.environ.get("WITHOUT_TRIGGER"):
    for path in [Path("data-0/chain.log"), Path("data-0/mining-clock.json"), *Path("data-0").glob("*.segment")]:
        path.unlink(missing_ok=True)
else:
    shutil.rmtree("data-0")
set_partition([0, 1], [2])
current, lagging = (FullNode(index, network_file=network_file) for index in (2, 1))
miner = FullNode(0, "--mine", "--mining-interval", "1h", *trust_arguments, network_file=network_file,
                 source_directory="history" if os.environ.get("REINSTALL") else None)
start_time = time.monotonic()
if wait_until(lambda: miner.get_tip()["height"] > 20_000, 25):
    print(f"the miner extended the lagging tip {time.monotonic() - start_time:.0f} s after its start")
    time.sleep(3)
else:
    print(f"the miner reports {miner.get_status()['reason']}")
set_partition([], [])
wait_until(lambda: miner.get_status()["tip_timestamp"] > time.time() - 700 and have_same_tip([miner, lagging, current]), 60)
after = confirm_payment()
reorg = after["sync"]["reorg"]
depth = before["sync"]["tip"]["height"] - reorg["common_block"]["height"] if reorg else 0
report_result(after["block"] == before["block"], f"a stable payment with {before['confirmation_count']} confirmations at height {before['block']['height']} "
                                                 f"is {after['payment_status']} at {(after['block'] or {}).get('height')} after a reorg of {depth} blocks")

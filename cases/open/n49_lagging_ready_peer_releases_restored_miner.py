"""A restored miner without known peers is released by a ready peer that lags, and reverses a stable payment.

Steps: the only miner has no seeds, and its backup is from before the others joined. It adds a few blocks, and nodes 1, 3 and 4 are stopped.
It adds a payment and 36 blocks, which node 2 has. 20 hours later it is restored. Nodes 1, 3 and 4, a majority of the followers, are ready.
Node 2 is unreachable for 25 s after the miner's start.

Expected: the payment that a wallet has seen as stable keeps its block.
Control: with WITHOUT_TRIGGER=1 the backup is made after the nodes have joined, so it names them.
"""
from node_lab import *

OUTAGE_SECONDS = 20 * 3600


def confirm_payment() -> dict:
    return run_client(network_file, "--state", "state", "--transaction", payment_id, command="confirm")


def have_same_tip(nodes: list[FullNode]) -> bool:
    return all(node.get_status()["ready"] and node.get_tip() == nodes[0].get_tip() for node in nodes)


def make_backup() -> None:
    shutil.rmtree("backup", ignore_errors=True)
    run_command("backup", "--data-directory", "data-0", "--output-directory", "backup")


generate_history("--end-time", int(time.time()) - OUTAGE_SECONDS)
network_file, old_clock = write_network_file(map(format_peer, range(5))), build_clock_wrapper(f"-{OUTAGE_SECONDS}")
miner = FullNode(0, wrapper=old_clock)
make_backup()
followers = {index: FullNode(index, network_file=network_file, wrapper=old_clock) for index in (1, 2, 3, 4)}
assert wait_until(lambda: have_same_tip([miner, *followers.values()])), "the nodes are not ready"
if os.environ.get("WITHOUT_TRIGGER"):
    time.sleep(10)
    make_backup()
miner.restart_process("--mine", "--mining-interval", "300ms")
assert wait_until(lambda: min(followers[index].get_tip()["height"] for index in (1, 3, 4)) > 20_001), "the miner did not start"
followers[1].stop_process(), followers[3].stop_process(), followers[4].stop_process()
payment_id, first_height = miner.request_json("/v1/transactions", b"pay 5")["id"], miner.get_tip()["height"]
assert wait_until(lambda: followers[2].get_tip()["height"] >= first_height + 38, 60), "the miner did not add 38 blocks"
miner.restart_process()
assert wait_until(lambda: have_same_tip([miner, followers[2]])), "nodes 0 and 2 are not ready"
network_file = write_network_file(map(format_peer, (0, 2)))
before = confirm_payment()
assert before["block"]["height"] <= before["sync"]["stable_tip"]["height"], f"the block {before['block']} is above the stable tip"
miner.stop_process(), followers[2].stop_process()

shutil.rmtree("data-0")
run_command("restore", "--backup-directory", "backup", "--data-directory", "data-0")
set_partition([0, 1, 3, 4], [2])
# The followers' seeds and listed peers are the other followers, and the miner is one more seed.
follower_file = write_network_file(map(format_peer, (1, 2, 3, 4)))
followers = {index: FullNode(index, *format_seed_arguments(*{0, 1, 2, 3, 4} - {index}), network_file=follower_file) for index in followers}
assert wait_until(lambda: have_same_tip([followers[index] for index in (1, 3, 4)]), 80), "nodes 1, 3 and 4 are not ready"
lagging_height = followers[1].get_tip()["height"]
miner, start_time = FullNode(0, "--mine", "--mining-interval", "1h"), time.monotonic()
if wait_until(lambda: miner.get_tip()["height"] > lagging_height, 25):
    print(f"the miner extended the lagging tip {time.monotonic() - start_time:.0f} s after its start")
    time.sleep(3)
else:
    print(f"the miner reports {miner.get_status()['reason']}")
set_partition([], [])
wait_until(lambda: miner.get_status()["tip_timestamp"] > time.time() - 700 and have_same_tip([miner, *followers.values()]), 45)
after = confirm_payment()
reorg = after["sync"]["reorg"]
depth = before["sync"]["tip"]["height"] - reorg["common_block"]["height"] if reorg else 0
report_result(after["block"] == before["block"], f"a stable payment with {before['confirmation_count']} confirmations at height {before['block']['height']} "
                                                 f"is {after['payment_status']} at {(after['block'] or {}).get('height')} after a reorg of {depth} blocks")

"""A partition heals, and both sides have mined the same payments, because wallets send each payment to 8 random peers.

1. Two miners that are not connected each mine the same BLOCK_COUNT * 1,024 payments of 250 bytes.
2. The lighter side restarts with the other as its seed, and replaces its blocks. The other side keeps mining.
3. The script measures the time from that reorg until the node stores a further block, and reads its problems.
   With STOPS_NODE=1 it sends SIGTERM after the reorg instead, and measures the time until the exit.

Expected: the node follows the next block within 5 s and reports no `chain_stalled`.
The control has the same number of payments, but different ones on each side, so the node must queue all of them again.
"""
from node_lab import *

BLOCK_COUNT, STOPS_NODE, LIMIT_SECONDS = int(os.environ.get("BLOCK_COUNT", 100)), bool(os.environ.get("STOPS_NODE")), 5


def create_payments() -> list[bytes]:
    return [os.urandom(250) for _ in range(1024 * BLOCK_COUNT)]


def run_trial(index: int, shares_payments: bool) -> tuple[float, bool]:
    """Returns the seconds from the reorg until the next block or the exit, and whether the node reported `chain_stalled`."""
    lighter, heavier = (FullNode(index + offset, "--mine", "--mining-interval", "100ms") for offset in (0, 1))
    payments = create_payments()
    thread = threading.Thread(target=lighter.post_pipelined, args=(payments,))
    thread.start()
    heavier.post_pipelined(payments if shares_payments else create_payments())
    thread.join()
    assert lighter.wait_for_empty_pool() and heavier.wait_for_empty_pool(), "a pool was not mined"
    lighter.restart_process()
    old_work = int(lighter.get_tip()["work"])
    assert wait_until(lambda: int(heavier.get_tip()["work"]) > old_work), "the second chain is not heavier"
    heavier.restart_process("--mine", "--mining-interval", "200ms")
    lighter.restart_process(*format_seed_arguments(heavier.index))
    assert wait_until(lambda: int(lighter.get_tip()["work"]) > old_work), "no reorg"
    start_time, next_height = time.monotonic(), heavier.get_tip()["height"] + 1
    if STOPS_NODE:
        lighter.stop_process()
    else:
        wait_until(lambda: lighter.get_tip()["height"] >= next_height, 120)
    duration = time.monotonic() - start_time
    for node in (lighter, heavier):
        node.process.kill()
    return duration, "chain_stalled" in lighter.read_log()


generate_history(block_count=2000)
control_seconds, is_control_stalled = run_trial(0, False)
assert control_seconds < LIMIT_SECONDS and not is_control_stalled, f"the control took {control_seconds:.1f} s"
seconds, is_stalled = run_trial(2, True)
report_result(seconds < LIMIT_SECONDS and not is_stalled,
              f"after a reorg of {1024 * BLOCK_COUNT} payments that both chains have, the node {'exited' if STOPS_NODE else 'stored its next block'} "
              f"after {seconds:.1f} s (chain_stalled: {is_stalled}); control with different payments: {control_seconds:.1f} s")

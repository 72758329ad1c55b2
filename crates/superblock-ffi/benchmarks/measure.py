"""Python's side of measure_payments.py. Usage: measure.py sync|send|confirm|follow NETWORK_FILE STATE_FILE ID..."""

import sys
import time

from superblock import Follower, WalletClient

mode, network_path, state_path, *ids = sys.argv[1:]
client = WalletClient(network_path, state_path)


def run_call(line: str) -> int:
    """Returns the number of verified tips, accepting peers or confirmed payments."""
    if mode == "sync":
        return int(client.sync().verified is not None)
    if mode == "send":
        return client.send(line.encode()).accepted_peer_count
    return sum(bool(payment.confirmation) for payment in client.confirm_many(ids).payments)


if mode != "follow":
    while line := sys.stdin.readline():
        start = time.perf_counter()
        print(run_call(line), time.perf_counter() - start, flush=True)
else:
    follower = Follower(client)
    for payment_id in ids:
        follower.watch_payment(payment_id)
    for update in follower:
        print(update.sync.verified.tip.height if update.sync.verified else 0, flush=True)

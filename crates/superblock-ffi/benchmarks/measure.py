"""Python's side of measure_payments.py. Usage: measure.py confirm|follow NETWORK_FILE STATE_FILE ID..."""

import sys
import time

from superblock import Follower, WalletClient

mode, network_path, state_path, *ids = sys.argv[1:]
client = WalletClient(network_path, state_path)
if mode == "confirm":
    while sys.stdin.readline():
        start = time.perf_counter()
        payments = client.confirm_many(ids).payments
        print(sum(bool(payment.confirmation) for payment in payments), time.perf_counter() - start, flush=True)
else:
    follower = Follower(client)
    for payment_id in ids:
        follower.watch_payment(payment_id)
    for update in follower:
        print(update.sync.verified.tip.height if update.sync.verified else 0, flush=True)

"""Sends a payment and follows it to 6 confirmations. After a crash, run it again.

Usage: pay.py NETWORK_FILE STATE_FILE [TRANSACTION]
"""

import sys

from superblock import Follower, WalletClient

network_path, state_path, *new_transactions = sys.argv[1:]
client = WalletClient(network_path, state_path)

# The library stores a transaction before it leaves, and resends it after a loss, a restart or a reorg.
for transaction in map(str.encode, new_transactions):
    # An earlier run may have sent these bytes, so this is no `is_first_attempt`.
    if cause := client.send(transaction).save_error:
        sys.exit(f"not stored, so repeat the same transaction: {cause}")

follower = Follower(client, interval_ms=1000)
while any((send.confirmation_count or 0) < 6 for send in client.list_sends()):
    result = follower.wait_for_update().sync
    if result.undecided:
        print(f"cannot decide: {result.undecided.message}")
    for send in result.sends:
        print(f"{send.id}: {send.status.name.lower()}, {send.confirmation_count or 0} confirmations")

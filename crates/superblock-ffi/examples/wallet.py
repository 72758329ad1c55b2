"""Prints the verified tip and a payment's confirmations.

Usage: wallet.py NETWORK_FILE STATE_FILE TRANSACTION_ID
"""

import sys

from superblock import SyncOutcome, WalletClient

network_path, state_path, transaction_id = sys.argv[1:]
client = WalletClient(network_path, state_path)

outcome = client.sync().outcome
if not isinstance(outcome, SyncOutcome.VERIFIED):
    sys.exit(f"cannot decide: {outcome}")
print(f"tip {outcome.tip.hash} at height {outcome.tip.height}")

confirmation = client.confirm(transaction_id).confirmation
print(f"{confirmation.confirmation_count} confirmations" if confirmation else "unconfirmed")

"""Prints the verified tip and a payment's confirmations.

Usage: wallet.py NETWORK_FILE STATE_FILE TRANSACTION_ID
"""

import sys

from superblock import WalletClient

network_path, state_path, transaction_id = sys.argv[1:]
client = WalletClient(network_path, state_path)

result = client.sync()
if not result.verified:
    sys.exit(f"cannot decide: {result.undecided}")
print(f"tip {result.verified.tip.hash} at height {result.verified.tip.height}")

payment = client.confirm(transaction_id)
print(f"{payment.confirmation.confirmation_count} confirmations" if payment.confirmation else payment.status.name)

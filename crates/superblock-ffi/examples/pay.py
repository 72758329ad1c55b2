"""Sends a payment and follows it to 6 confirmations. After a crash, run it again.

Usage: pay.py NETWORK_FILE WALLET_FILE [TRANSACTION]
"""

import sqlite3
import sys

from superblock import BlockId, Follower, PaymentStatus, WalletClient, compute_transaction_id

network_path, wallet_path, *new_transactions = sys.argv[1:]
client = WalletClient(network_path, f"{wallet_path}.state")
database = sqlite3.connect(wallet_path, isolation_level=None)
database.execute("CREATE TABLE IF NOT EXISTS payments (id PRIMARY KEY, body, height, hash, is_final)")

# A payment is stored before it is sent, so that the wallet never forgets one that may be mined.
for body in map(str.encode, new_transactions):
    database.execute(
        "INSERT OR IGNORE INTO payments VALUES (?, ?, NULL, NULL, 0)", (compute_transaction_id(body), body)
    )

follower = Follower(client, interval_ms=1000)
pending: dict[str, bytes] = {}
for payment_id, body, height, block_hash, _ in database.execute("SELECT * FROM payments WHERE NOT is_final"):
    pending[payment_id] = body
    follower.watch_payment(payment_id, BlockId(height=height, hash=block_hash) if block_hash else None)

while pending:
    update = follower.wait_for_update()
    if update.sync.undecided:
        print(f"cannot decide: {update.sync.undecided.message}")
    for event in update.events:
        print(f"{event.id}: {event.kind} at height {event.block.height}")
    for payment in update.payments:
        if payment.status == PaymentStatus.NOT_FOUND:  # New, lost or orphaned. UNKNOWN changes nothing.
            database.execute("UPDATE payments SET height = NULL, hash = NULL WHERE id = ?", (payment.id,))
            print(f"{payment.id}: accepted by {client.send(pending[payment.id]).accepted_peer_count} peers")
        elif payment.confirmation:
            block, count = payment.confirmation.block, payment.confirmation.confirmation_count
            print(f"{payment.id}: {count} confirmations")
            values = (block.height, block.hash, count >= 6, payment.id)
            database.execute("UPDATE payments SET height = ?, hash = ?, is_final = ? WHERE id = ?", values)
            if count >= 6:
                follower.unwatch_payment(payment.id)
                del pending[payment.id]

"""Finds an account's payments through one node's HTTP API, and proves them with a wallet.

In a product, the indexer runs on the backend and `prove_payments` on the phone. The indexer and its node
can hide a payment, but can neither invent nor change one.

Usage: indexer.py NETWORK_FILE NODE_URL INDEX_FILE FIRST_HEIGHT ACCOUNT
"""

import http.client
import json
import sqlite3
import sys
import time
import urllib.request
from typing import Any

from superblock import WalletClient, compute_transaction_id

SCHEMA = """
CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, hash);
CREATE TABLE IF NOT EXISTS payments (height, recipient, body);
CREATE INDEX IF NOT EXISTS payments_by_recipient ON payments (recipient);
"""


def parse_recipient(body: bytes) -> bytes:
    """The chain does not interpret transactions. This example's have the form `pay 5 to alice`."""
    return body.rpartition(b" to ")[2]


class Indexer:
    def __init__(self, node_url: str, index_path: str, first_height: int) -> None:
        self.node_url, self.first_height = node_url, first_height
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.database = sqlite3.connect(index_path)
        self.database.executescript(SCHEMA)

    def fetch_json(self, path: str) -> dict[str, Any]:
        with self.opener.open(self.node_url + path, timeout=10) as response:
            return dict(json.load(response))

    def update_index(self) -> None:
        """Adds or removes one block per database transaction until the index ends in the node's tip."""
        while (status := self.fetch_json("/v1/status"))["ready"]:
            last_block = self.database.execute("SELECT * FROM blocks ORDER BY height DESC LIMIT 1").fetchone()
            height, block_hash = last_block or (self.first_height - 1, None)
            if height < status["tip"]["height"]:
                block = self.fetch_json(f"/v1/blocks/{height + 1}/transactions")
                if block_hash in (None, block["parent_hash"]):
                    self.add_block(block)
                    continue
            elif block_hash in (None, status["tip"]["hash"]):
                return
            self.remove_block(height)

    def add_block(self, block: dict[str, Any]) -> None:
        bodies = [bytes.fromhex(transaction["bytes"]) for transaction in block["transactions"]]
        rows = [(block["height"], parse_recipient(body), body) for body in bodies]
        with self.database:
            self.database.execute("INSERT INTO blocks VALUES (?, ?)", (block["height"], block["hash"]))
            self.database.executemany("INSERT INTO payments VALUES (?, ?, ?)", rows)

    def remove_block(self, height: int) -> None:
        with self.database:
            self.database.execute("DELETE FROM blocks WHERE height = ?", (height,))
            self.database.execute("DELETE FROM payments WHERE height = ?", (height,))

    def list_payments(self, account: bytes) -> list[bytes]:
        return [body for (body,) in self.database.execute("SELECT body FROM payments WHERE recipient = ?", (account,))]


def prove_payments(client: WalletClient, account: bytes, bodies: list[bytes]) -> dict[bytes, int]:
    """Returns the confirmations of those `bodies` that pay `account` and are proved to be on the chain."""
    # The wallet derives each id itself: a proof of a supplied id would say nothing about the supplied body.
    bodies_by_id = {compute_transaction_id(body): body for body in bodies if parse_recipient(body) == account}
    payments = client.confirm_many(list(bodies_by_id)).payments if bodies_by_id else []
    return {
        bodies_by_id[payment.id]: payment.confirmation.confirmation_count
        for payment in payments
        if payment.confirmation
    }


def main() -> None:
    network_path, node_url, index_path, first_height, account_name = sys.argv[1:]
    indexer, account = Indexer(node_url, index_path, int(first_height)), account_name.encode()
    client = WalletClient(network_path, f"{index_path}.state")
    while True:
        try:
            indexer.update_index()
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            print(f"cannot read {node_url}: {error!r}", file=sys.stderr)
        for body, confirmation_count in prove_payments(client, account, indexer.list_payments(account)).items():
            print(f"{body!r}: {confirmation_count} confirmations", flush=True)
        time.sleep(5)


if __name__ == "__main__":
    main()

"""JSON Lines records, and the HTTP requests that produce them."""

import json
import lzma
import time
import urllib.request
from collections.abc import Iterator
from datetime import datetime
from http.client import HTTPException
from pathlib import Path
from typing import Any

Json = dict[str, Any]
MAXIMUM_TRANSACTION_BYTES = 16_384
# More than all other bytes of a connection of `superblock send`, so that a relay sees the transaction leave.
SEND_BYTES = 2_000
REQUEST_ERRORS = (OSError, HTTPException)
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_bytes(url: str, body: bytes | None = None, timeout: float = 30) -> bytes:
    with _OPENER.open(url, body, timeout) as response:
        return bytes(response.read())


def fetch_json(url: str, body: bytes | None = None, timeout: float = 30) -> Json:
    return dict(json.loads(fetch_bytes(url, body, timeout)))


def get_key(peer: str) -> str:
    return peer[:64]


def encode_payment(body: str, byte_count: int = MAXIMUM_TRANSACTION_BYTES) -> bytes:
    """Pads `body` to `byte_count`. With the default, nodes soon seal segments and write index files."""
    return body.encode().ljust(byte_count)


def create_marker(message: str, **fields: float) -> str:
    """Returns a line for a node's log that tells the checker about an injected fault."""
    return json.dumps({"fields": {"message": message, "unix_micros": time.time_ns() // 1000, **fields}}) + "\n"


def read_records(path: Path) -> Iterator[Json]:
    """Reads a recorder's file or a node's log, plain or `.xz`. Log lines get the type `event` or `error`."""
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as file:
        lines = list(file)
    node = None
    for line in lines:
        try:
            value = json.loads(line)
        except ValueError:
            value = {"error": line}
        fields = value.get("fields", {})
        if "type" in value:
            yield value
        elif "error" in value or value.get("level") == "ERROR":
            timing = {"time": datetime.fromisoformat(value["timestamp"]).timestamp()} if "timestamp" in value else {}
            yield {"type": "error", "path": str(path), "line": line, "node": node, **timing}
        elif "unix_micros" in fields:
            node = fields.get("key", node)
            yield {**fields, "type": "event", "node": node, "time": fields["unix_micros"] / 1e6}

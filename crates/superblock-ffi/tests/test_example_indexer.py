"""The example indexer, against a node whose blocks the test controls."""

import json
import runpy
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from superblock import WalletClient
from support import CRATE_DIRECTORY, EXECUTABLE, Devnet, start_devnet, start_process, wait_until

EXAMPLE_PATH = CRATE_DIRECTORY / "examples/indexer.py"
EXAMPLE = runpy.run_path(str(EXAMPLE_PATH))
FIRST_HEIGHT = 2000
PAYMENT, OTHER_PAYMENT = b"pay 5 to alice", b"pay 6 to bob"


def test_index_follows_a_reorg_and_the_wallet_accepts_only_proved_payments(tmp_path: Path, state_path: str) -> None:
    directory, index_path = tmp_path / "devnet", str(tmp_path / "index")
    flags = ("--blocks", str(FIRST_HEIGHT), "--nodes", "1")

    def list_payments(devnet: Devnet, account: bytes) -> list[bytes]:
        indexer = EXAMPLE["Indexer"](devnet.http_url, index_path, FIRST_HEIGHT)
        indexer.update_index()
        return list(indexer.list_payments(account))

    def list_proved_payments(devnet: Devnet) -> list[bytes]:
        client, bodies = WalletClient(devnet.network_path, state_path), [PAYMENT, OTHER_PAYMENT, b"pay 500 to alice"]
        return list(EXAMPLE["prove_payments"](client, b"alice", bodies))

    with start_devnet(directory, *flags, "--mining-interval", "200ms") as devnet:
        for body in (PAYMENT, OTHER_PAYMENT):
            devnet.request_json("/v1/transactions", body)
        wait_until(lambda: list_payments(devnet, b"bob"))
        assert list_payments(devnet, b"alice") == list_proved_payments(devnet) == [PAYMENT]
        arguments = (devnet.network_path, devnet.http_url, str(tmp_path / "other"), str(FIRST_HEIGHT), "alice")
        with start_process(sys.executable, EXAMPLE_PATH, *arguments) as process:
            assert process.stdout
            assert process.stdout.readline().startswith(f"{PAYMENT!r}: ")

    with start_devnet(directory, *flags, "--no-mine") as devnet:
        assert list_payments(devnet, b"alice") == [PAYMENT]
        node = json.loads((directory / "devnet.json").read_text())["nodes"][0]
        depth = devnet.request_json("/v1/status")["tip"]["height"] - FIRST_HEIGHT
        reorg_flags = ("--peer", node["peer"], "--data-directory", node["data_directory"], "--depth", str(depth))
        subprocess.run([EXECUTABLE, "reorg", *reorg_flags], check=True)
        assert list_payments(devnet, b"alice") == list_proved_payments(devnet) == []


@pytest.mark.parametrize("reply", [b'HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{"re', b"HTTP/1.1 200 OK\r\n", b"HT"])
def test_truncated_reply_is_logged_and_retried(
    devnet: Devnet, tmp_path: Path, silent_peer: socket.socket, reply: bytes
) -> None:
    node_url = f"http://127.0.0.1:{silent_peer.getsockname()[1]}"
    command = (sys.executable, EXAMPLE_PATH, devnet.network_path, node_url, tmp_path / "index", "1", "alice")
    with start_process(*command, stderr=subprocess.PIPE) as process:
        with silent_peer.accept()[0] as connection:
            connection.recv(65536)
            connection.sendall(reply)
        assert process.stderr
        assert process.stderr.readline().startswith(f"cannot read {node_url}")
        silent_peer.accept()[0].close()

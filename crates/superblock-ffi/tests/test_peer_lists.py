"""Imported lists, and networks with monitors."""

import asyncio
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from superblock import AsyncWalletClient, WalletClient, WalletError
from support import EXECUTABLE, Devnet, start_devnet, wait_until


def test_imported_list_replaces_the_peers(devnet: Devnet, tmp_path: Path, state_path: str) -> None:
    def run_command(*arguments: str) -> str:
        return subprocess.check_output([EXECUTABLE, *arguments], cwd=tmp_path, text=True).strip()

    peer = json.loads(Path(devnet.network_path).with_name("devnet.json").read_text())["nodes"][0]["peer"]
    publisher = run_command("key", "generate", "publisher.key")
    run_command("network-file", "--network", devnet.network_path, "--output", "app.toml", "--publisher", publisher)
    run_command("peer-list", "sign", "--network=app.toml", "--key-file=publisher.key", "--output=list", "--peer", peer)
    client, peer_list = WalletClient(str(tmp_path / "app.toml"), state_path), (tmp_path / "list").read_bytes()
    with pytest.raises(WalletError.InvalidArgument):
        client.import_peer_list(b"no list")
    assert asyncio.run(AsyncWalletClient(client).import_peer_list(peer_list)) and not client.import_peer_list(peer_list)
    result = WalletClient(str(tmp_path / "app.toml"), state_path).sync()
    assert result.verified and result.list_version > 0 and [summary.peer for summary in result.peers] == [peer]


def test_attested_sync_names_the_excluded_peer(tmp_path: Path, state_path: str) -> None:
    flags = ["--blocks", "2000", "--nodes", "9", "--monitors", "1", "--no-mine"]
    with start_devnet(tmp_path / "devnet", *flags) as devnet:
        node = json.loads((tmp_path / "devnet/devnet.json").read_text())["nodes"][8]
        client = WalletClient(devnet.network_path, state_path)
        wait_until(lambda: client.sync().is_attested)
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: client.sync().excluded_peers == [node["peer"][:64]])

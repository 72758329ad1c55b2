"""Runs the programs of each language against a real devnet."""

import socket
import subprocess

import pytest
from support import TIMEOUT_SECONDS, Devnet, build_command, format_peer


@pytest.mark.parametrize("language", ["python", "kotlin", "swift"])
def test_example_prints_tip_and_confirmation_count(devnet: Devnet, state_path: str, language: str) -> None:
    tip = devnet.request_json("/v1/status")["tip"]
    transaction_id = devnet.request_json(f"/v1/blocks/{tip['height'] - 9}")["transactions"][0]
    command = [*build_command(language, "Wallet"), devnet.network_path, state_path, transaction_id]
    output = subprocess.check_output(command, text=True)
    assert output == f"tip {tip['hash']} at height {tip['height']}\n10 confirmations\n"


@pytest.mark.parametrize("language", ["kotlin", "swift"])
def test_async_calls_complete_and_cancel(
    mining_devnet: Devnet, state_path: str, silent_peer: socket.socket, language: str
) -> None:
    command = [*build_command(language, "AsyncTest"), mining_devnet.network_path, state_path, format_peer(silent_peer)]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS) == "passed\n"


def test_kotlin_cycles_leak_nothing(devnet: Devnet, state_path: str) -> None:
    subprocess.run([*build_command("kotlin", "LeakTest"), devnet.network_path, state_path], check=True)

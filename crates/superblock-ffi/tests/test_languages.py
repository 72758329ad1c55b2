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


def test_background_refresh_of_the_manual_shows_a_send(devnet: Devnet, state_path: str) -> None:
    command = [*build_command("kotlin", "ManualTest"), devnet.network_path, state_path]
    assert subprocess.check_output(command, text=True) == "[PENDING]\n"


def test_swift_push_handler_of_the_manual_announces_only_a_proved_payment(devnet: Devnet, state_path: str) -> None:
    command = [*build_command("swift", "ManualTest"), devnet.network_path, state_path]
    transaction_ids = [devnet.request_json("/v1/blocks/1000")["transactions"][0], "ab" * 32]
    outputs = [subprocess.check_output([*command, transaction_id], text=True) for transaction_id in transaction_ids]
    assert outputs == ["Payment received\n", "Open the wallet to check a payment\n"]


def test_kotlin_cycles_leak_nothing(devnet: Devnet, state_path: str) -> None:
    subprocess.run([*build_command("kotlin", "LeakTest"), devnet.network_path, state_path], check=True)

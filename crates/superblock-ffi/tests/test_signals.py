"""Tests of a Python process that is interrupted, suspended or exiting."""

import select
import signal
import socket
import sys
import time
from subprocess import DEVNULL

import pytest
from support import TIMEOUT_SECONDS, Devnet, format_peer, start_process

PROLOGUE = """
import atexit, signal, sys, traceback
from superblock import *
# A background job inherits an ignored SIGINT.
signal.signal(signal.SIGINT, signal.default_int_handler)
options = WalletOptions(peers=sys.argv[3:], is_timeout_strict=True)
client, cancellation = WalletClient(sys.argv[1], sys.argv[2], options), Cancellation()
"""


@pytest.mark.parametrize(
    "call",
    [
        "client.sync(cancellation=cancellation)",
        "client.send(b'pay 5', cancellation=cancellation)",
        "client.confirm('00' * 32)",
        "client.confirm_many(['00' * 32])",
        "client.check_blocks([BlockId(height=1, hash='00' * 32)])",
        "client.follow(None, cancellation)",
        "Follower(client).wait_for_update()",
    ],
)
def test_ctrl_c_ends_the_call_and_leaves_the_client_usable(
    devnet: Devnet, state_path: str, silent_peer: socket.socket, call: str
) -> None:
    script = f"""{PROLOGUE}
try:
    {call}
except KeyboardInterrupt:
    print("run_interruptibly" in traceback.format_exc(), client.sync(50, cancellation).undecided.reason)
"""
    arguments = (devnet.network_path, state_path, format_peer(silent_peer))
    with start_process(sys.executable, "-c", script, *arguments) as process, silent_peer.accept()[0]:
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "True deadline\n"


def has_connection(listener: socket.socket) -> bool:
    return bool(select.select([listener], [], [], 0)[0])


def test_strict_timeout_includes_a_suspension(devnet: Devnet, state_path: str, silent_peer: socket.socket) -> None:
    script = f"{PROLOGUE}print(client.sync(3000).undecided.reason)"
    arguments = (devnet.network_path, state_path, format_peer(silent_peer))
    with start_process(sys.executable, "-c", script, *arguments) as process, silent_peer.accept()[0]:
        process.send_signal(signal.SIGSTOP)
        time.sleep(12)
        while has_connection(silent_peer):
            silent_peer.accept()[0].close()
        process.send_signal(signal.SIGCONT)
        assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "deadline\n"
    # A restarted call would have connected again.
    assert not has_connection(silent_peer)


def test_call_works_in_an_exit_handler(devnet: Devnet, state_path: str) -> None:
    script = f"{PROLOGUE}atexit.register(lambda: print(client.sync().undecided))"
    with start_process(sys.executable, "-c", script, devnet.network_path, state_path) as process:
        assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "None\n"


def test_ctrl_c_ends_a_wait_of_one_day(devnet: Devnet, state_path: str) -> None:
    script = f"{PROLOGUE}for update in Follower(client, interval_ms=86_400_000): print(flush=True)"
    with start_process(sys.executable, "-c", script, devnet.network_path, state_path, stderr=DEVNULL) as process:
        assert process.stdout and process.stdout.readline()
        time.sleep(0.2)
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGINT

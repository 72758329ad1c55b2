"""A call waits for a slow state file, and returns if it stalls. A cancelled send waits until it is stored."""

import asyncio
import os
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import PIPE
from threading import Timer

import pytest
from superblock import AsyncWalletClient, Follower, SendStatus, WalletClient, WalletError
from support import TIMEOUT_SECONDS, Devnet, start_process, wait_until

STALL_SECONDS = 20
ABOVE_STALL_LIMIT_SECONDS = 12

SYNCING_WALLET = """
import sys
from superblock import *

client = WalletClient(sys.argv[1], sys.argv[2])
print(flush=True)
input()
print(type(client.sync(100)).__name__)
"""

CANCELLING_WALLET = """
import asyncio, os, sys
from superblock import *

async def cancel_send():
    send = AsyncWalletClient(client).send(b"pay 5", 100, is_first_attempt=sys.argv[3] == "True")
    await asyncio.wait([task := asyncio.create_task(send)], timeout=0.05)
    task.cancel()
    await asyncio.wait([task])

client = WalletClient(sys.argv[1], sys.argv[2])
print(flush=True)
input()
asyncio.run(cancel_send())
# Like a JVM or a worker of `multiprocessing`, this waits for no thread of the library.
os._exit(0)
"""


@contextmanager
def delay_storage(state_path: str, delay_seconds: float) -> Iterator[Path]:
    """Blocks each read of the send index, until `delay_seconds` have passed or the body has ended."""
    path = Path(f"{state_path}.send-index")
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR)

    def end_delay() -> None:
        path.unlink()
        os.close(descriptor)

    timer = Timer(delay_seconds, end_delay)
    timer.start()
    try:
        yield path
    finally:
        timer.cancel()
        timer.join()
        if path.is_fifo():
            end_delay()


@contextmanager
def stall_storage(state_path: str) -> Iterator[None]:
    """Asserts that the body ends before `STALL_SECONDS` end the stall."""
    with delay_storage(state_path, STALL_SECONDS) as path:
        yield
        assert path.is_fifo(), "W61: the call has waited for the storage"


def test_slow_storage_fails_no_call(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    with delay_storage(state_path, 4):
        assert client.sync(100).save_error is None, "W91"


def test_suspension_is_no_stall(devnet: Devnet, state_path: str) -> None:
    with start_process(sys.executable, "-c", SYNCING_WALLET, devnet.network_path, state_path, stdin=PIPE) as wallet:
        assert wallet.stdin and wallet.stdout
        wallet.stdout.readline()
        os.mkfifo(path := Path(f"{state_path}.send-index"))
        print(file=wallet.stdin, flush=True)
        # This returns once the wallet has opened the FIFO too.
        with path.open("wb"):
            path.unlink()
            wallet.send_signal(signal.SIGSTOP)
            time.sleep(ABOVE_STALL_LIMIT_SECONDS)
            wallet.send_signal(signal.SIGCONT)
            time.sleep(2)
        assert wallet.stdout.read() == "SyncResult\n", "W91"


def test_sync_fails_after_its_timeout_and_loses_no_notice(devnet: Devnet, state_path: str) -> None:
    Path(state_path).write_text("corrupt")
    client = WalletClient(devnet.network_path, state_path)
    with stall_storage(state_path), pytest.raises(WalletError.StateFile, match="has not answered"):
        client.sync(100)
    wait_until(lambda: client.sync().state_recovery)


def test_first_attempt_that_times_out_permits_no_other_payment(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    with stall_storage(state_path):
        result = client.send(b"pay 5", 100, is_first_attempt=True)
    assert result.status == SendStatus.UNKNOWN and result.save_error


@pytest.mark.parametrize("is_first_attempt", [False, True])
def test_cancelled_send_is_stored_before_an_exit(devnet: Devnet, state_path: str, is_first_attempt: bool) -> None:
    command = [sys.executable, "-c", CANCELLING_WALLET, devnet.network_path, state_path, str(is_first_attempt)]
    with start_process(*command, stdin=PIPE) as wallet:
        assert wallet.stdout
        wallet.stdout.readline()
        with delay_storage(state_path, ABOVE_STALL_LIMIT_SECONDS):
            wallet.communicate("\n", TIMEOUT_SECONDS)
    assert wallet.returncode == 0
    assert len(WalletClient(devnet.network_path, state_path).list_sends()) == 1, "W90"


@pytest.mark.xfail(raises=AssertionError, reason="W61", strict=True)
def test_cancelled_offline_call_returns(devnet: Devnet, state_path: str) -> None:
    client = AsyncWalletClient(WalletClient(devnet.network_path, state_path))
    with stall_storage(state_path), suppress(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(client.withdraw_send("ab" * 32), 0.1))


@pytest.mark.xfail(raises=AssertionError, reason="W61", strict=True)
@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("is_send", [False, True])
def test_call_ends_within_1_s_of_its_timeout_or_cancellation(
    devnet: Devnet, state_path: str, is_send: bool, is_cancelled: bool
) -> None:
    client, timeout_ms = AsyncWalletClient(WalletClient(devnet.network_path, state_path)), 500

    async def run_call() -> object:
        return await (client.send(b"pay 5", timeout_ms) if is_send else client.sync(timeout_ms))

    start = time.monotonic()
    with delay_storage(state_path, 3), suppress(asyncio.TimeoutError, WalletError.StateFile):
        asyncio.run(asyncio.wait_for(run_call(), timeout_ms / 1000 if is_cancelled else None))
    assert time.monotonic() - start <= timeout_ms / 1000 + 1, "W61"


def test_cancelled_follower_returns_and_can_continue(devnet: Devnet, state_path: str) -> None:
    follower = Follower(WalletClient(devnet.network_path, state_path))
    with stall_storage(state_path), pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(anext(aiter(follower)), 0.1))
    assert follower.wait_for_update().sync.verified

"""A call returns after its timeout or cancellation although its state file does not answer."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Timer

import pytest
from superblock import AsyncWalletClient, Follower, SendStatus, WalletClient, WalletError
from support import Devnet, wait_until

STALL_SECONDS = 20


@contextmanager
def stall_storage(state_path: str) -> Iterator[None]:
    """Blocks each read of the send index, and asserts that the body ends before `STALL_SECONDS` end the stall."""
    path = Path(f"{state_path}.send-index")
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR)

    def end_stall() -> None:
        path.unlink()
        os.close(descriptor)

    timer = Timer(STALL_SECONDS, end_stall)
    timer.start()
    try:
        yield
        assert path.is_fifo(), "W61: the call has waited for the storage"
    finally:
        timer.cancel()
        if path.is_fifo():
            end_stall()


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
def test_cancelled_send_returns_and_is_stored_later(devnet: Devnet, state_path: str, is_first_attempt: bool) -> None:
    client = WalletClient(devnet.network_path, state_path)
    with stall_storage(state_path):
        send = AsyncWalletClient(client).send(b"pay 5", is_first_attempt=is_first_attempt)
        result = asyncio.run(asyncio.wait_for(send, 0.1))
    assert result.status == SendStatus.UNKNOWN and result.save_error
    wait_until(client.list_sends)


def test_cancelled_follower_returns_and_can_continue(devnet: Devnet, state_path: str) -> None:
    follower = Follower(WalletClient(devnet.network_path, state_path))
    with stall_storage(state_path), pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(anext(aiter(follower)), 0.1))
    assert follower.wait_for_update().sync.verified

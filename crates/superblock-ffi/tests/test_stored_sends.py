"""A send survives a cancellation and a failed write, and a corrupt state is reported."""

# The generated methods accept any `object` as `cancellation`.
# mypy: disable-error-code="override"

import asyncio
import resource
import signal
import socket
import threading
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from superblock import (
    AsyncWalletClient,
    Cancellation,
    SendResult,
    SendStatus,
    WalletClient,
    WalletError,
    WalletOptions,
    compute_transaction_id,
    superblock as generated,
)
from support import TIMEOUT_SECONDS, Devnet, format_peer, wait_until


def test_send_with_a_requested_cancellation_is_stored(devnet: Devnet, state_path: str) -> None:
    client, cancellation = WalletClient(devnet.network_path, state_path), Cancellation()
    cancellation.cancel()
    with pytest.raises(WalletError.Cancelled):
        client.send(b"pay 5", cancellation=cancellation)
    assert client.send(b"pay 6", cancellation=cancellation, is_first_attempt=True).status == SendStatus.UNKNOWN, "W62"
    assert [send.id for send in client.list_sends()] == [compute_transaction_id(text) for text in (b"pay 5", b"pay 6")]


def test_send_of_a_cancelled_task_is_stored(devnet: Devnet, state_path: str, silent_peer: socket.socket) -> None:
    client = WalletClient(devnet.network_path, state_path, WalletOptions(peers=[format_peer(silent_peer)]))

    async def cancel_sends() -> None:
        for index in range(50):
            task = asyncio.create_task(AsyncWalletClient(client).send(bytes([index]), is_first_attempt=index % 2 == 0))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled() if index % 2 else task.result().status == SendStatus.UNKNOWN
            assert [send.status for send in client.list_sends()] == [SendStatus.UNKNOWN] * (index + 1)

    asyncio.run(cancel_sends())


def test_cancelled_first_attempt_returns_before_its_task_is_cancelled(
    devnet: Devnet, state_path: str, silent_peer: socket.socket
) -> None:
    options = WalletOptions(peers=[format_peer(silent_peer)])
    wallet, statuses = AsyncWalletClient(WalletClient(devnet.network_path, state_path, options)), []

    async def send_and_wait() -> None:
        statuses.append((await wallet.send(b"pay 5", is_first_attempt=True)).status)
        await asyncio.sleep(TIMEOUT_SECONDS)

    async def cancel_sends() -> None:
        statuses.append((await asyncio.wait_for(wallet.send(b"pay 6", is_first_attempt=True), 0.05)).status)
        task = asyncio.create_task(send_and_wait())
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(cancel_sends())
    assert statuses == [SendStatus.UNKNOWN] * 2, "W62"


def test_cancelled_send_that_cannot_be_stored_says_so(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    Path(f"{state_path}.tmp").mkdir()

    async def cancel_send(is_first_attempt: bool) -> SendResult:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5", is_first_attempt=is_first_attempt))
        await asyncio.sleep(0)
        task.cancel()
        return await task

    for is_first_attempt in (False, True):
        result = asyncio.run(cancel_send(is_first_attempt))
        assert result.status == SendStatus.UNKNOWN and result.save_error, "W64, W125"
        assert result.id in (client.sync().state_recovery or "")


def test_send_whose_task_is_cancelled_after_not_sent_is_stored(devnet: Devnet, state_path: str) -> None:
    has_returned = threading.Event()

    class SignallingClient(WalletClient):
        def send(self, *arguments: Any) -> SendResult:  # noqa: ANN401
            result = super().send(*arguments)
            has_returned.set()
            return result

    async def cancel_send(client: WalletClient) -> None:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5", timeout_ms=0, is_first_attempt=True))
        await asyncio.sleep(0)
        wait_until(has_returned.is_set)
        task.cancel()
        assert ((await task).status, len(client.list_sends())) == (SendStatus.UNKNOWN, 1), "W64"

    asyncio.run(cancel_send(SignallingClient(devnet.network_path, state_path)))


def test_send_whose_task_is_cancelled_after_its_end_keeps_state_recovery(devnet: Devnet, state_path: str) -> None:
    Path(state_path).write_text("corrupt")
    client = WalletClient(devnet.network_path, state_path)

    async def cancel_send() -> None:
        old_threads = set(threading.enumerate())
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5", timeout_ms=0, is_first_attempt=True))
        await asyncio.sleep(0)
        wait_until(lambda: set(threading.enumerate()) <= old_threads)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(cancel_send())
    assert client.sync().state_recovery


def test_send_that_a_signal_interrupts_after_not_sent_is_stored(devnet: Devnet, state_path: str) -> None:
    is_interrupted = threading.Event()

    def raise_interrupt(*_: object) -> None:
        if not is_interrupted.is_set():
            is_interrupted.set()
            raise InterruptedError

    class SignallingClient(generated.WalletClient):
        def send(self, *arguments: Any) -> SendResult:  # noqa: ANN401
            result = super().send(*arguments)
            assert result.status == SendStatus.NOT_SENT
            while not is_interrupted.wait(0.1):
                signal.pthread_kill(main_thread_id, signal.SIGUSR1)
            return result

    class InterruptedClient(WalletClient, SignallingClient):
        pass

    client, main_thread_id = InterruptedClient(devnet.network_path, state_path), threading.get_ident()
    old_handler = signal.signal(signal.SIGUSR1, raise_interrupt)
    try:
        with pytest.raises(InterruptedError):
            client.send(b"pay 5", timeout_ms=0, is_first_attempt=True)
    finally:
        signal.signal(signal.SIGUSR1, old_handler)
    assert [send.status for send in client.list_sends()] == [SendStatus.UNKNOWN]


def test_send_that_is_interrupted_before_it_starts_is_stored(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    with patch.object(threading.Thread, "start", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        client.send(b"pay 7", is_first_attempt=True)
    assert len(client.list_sends()) == 1


def test_calls_without_a_thread_block_or_use_only_the_state(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)

    async def check_calls(wallet: AsyncWalletClient) -> None:
        statuses = [(await wallet.send(text.encode(), is_first_attempt=text == "new")).status for text in texts]
        assert statuses == [SendStatus.PENDING, SendStatus.UNKNOWN, SendStatus.NOT_SENT]
        assert await wallet.withdraw_send(compute_transaction_id(b"pay 9")) and len(await wallet.list_sends()) == 1
        with pytest.raises(WalletError.System, match="cannot start a thread"):
            await wallet.sync()

    texts = ["pay 9", "possible repeat", "new"]
    with patch.object(threading.Thread, "start", side_effect=RuntimeError("can't start new thread")):
        assert client.sync().verified and client.send(b"pay 9").status == SendStatus.PENDING
        asyncio.run(check_calls(AsyncWalletClient(client)))


def test_only_a_first_attempt_is_not_sent(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    assert (client.send(b"pay 4", 0, is_first_attempt=True).status, client.list_sends()) == (SendStatus.NOT_SENT, [])
    assert client.send(b"pay 4", is_first_attempt=True).status == SendStatus.PENDING
    Path(state_path).unlink()
    assert WalletClient(devnet.network_path, state_path).send(b"pay 4", 0).status == SendStatus.UNKNOWN, "W24"


def test_stored_tip_is_the_last_verified_one(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    assert client.get_stored_tip() is None
    verified, stored = client.sync().verified, asyncio.run(AsyncWalletClient(client).get_stored_tip())
    assert verified and stored and (stored.tip, stored.tip_timestamp) == (verified.tip, verified.tip_timestamp)
    assert stored.age_ms <= 1000 * max(0, time.time() - stored.tip_timestamp)


def test_failed_write_is_an_error_only_for_a_first_attempt(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    assert client.send(b"pay 6").save_error is None
    Path(f"{state_path}.tmp").mkdir()
    result = client.send(b"pay 6")
    assert result.status == SendStatus.PENDING and result.save_error
    with pytest.raises(WalletError.StateFile):
        client.send(b"pay 7", is_first_attempt=True)
    result = client.send(b"pay 7")
    assert result.status == SendStatus.UNKNOWN and result.save_error


def test_corrupt_state_fails_a_list_until_a_sync_reports_it(devnet: Devnet, state_path: str) -> None:
    Path(state_path).write_text("corrupt")
    client = WalletClient(devnet.network_path, state_path)
    with pytest.raises(WalletError.StateFile, match="is corrupt"):
        client.list_sends()
    assert client.sync().state_recovery and client.list_sends() == []


def test_repeat_without_file_descriptors_is_no_error(devnet: Devnet, state_path: str) -> None:
    client, limits = WalletClient(devnet.network_path, state_path), resource.getrlimit(resource.RLIMIT_NOFILE)
    assert client.send(b"pay 9").status == SendStatus.PENDING
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        result = client.send(b"pay 9")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert result.status == SendStatus.PENDING and result.save_error

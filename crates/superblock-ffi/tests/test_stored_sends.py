"""A send survives a cancellation and a failed write, and a corrupt state is reported."""

# The generated methods accept any `object` as `cancellation`.
# mypy: disable-error-code="override"

import asyncio
import resource
import signal
import socket
import threading
from pathlib import Path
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
from support import Devnet, format_peer, wait_until


def test_send_with_a_requested_cancellation_is_stored(devnet: Devnet, state_path: str) -> None:
    client, cancellation = WalletClient(devnet.network_path, state_path), Cancellation()
    cancellation.cancel()
    with pytest.raises(WalletError.Cancelled):
        client.send(b"pay 5", cancellation=cancellation)
    assert [send.id for send in client.list_sends()] == [compute_transaction_id(b"pay 5")]


def test_send_of_a_cancelled_task_is_stored(devnet: Devnet, state_path: str, silent_peer: socket.socket) -> None:
    client = WalletClient(devnet.network_path, state_path, WalletOptions(peers=[format_peer(silent_peer)]))

    async def cancel_sends() -> None:
        for index in range(50):
            task = asyncio.create_task(AsyncWalletClient(client).send(bytes([index])))
            await asyncio.sleep(0)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            assert [send.status for send in client.list_sends()] == [SendStatus.UNKNOWN] * (index + 1)

    asyncio.run(cancel_sends())


def test_send_whose_task_is_cancelled_after_it_was_discarded_is_stored(devnet: Devnet, state_path: str) -> None:
    has_returned = threading.Event()

    class SignallingClient(WalletClient):
        def send(self, transaction: bytes, timeout_ms: int = 0, cancellation: Cancellation | None = None) -> SendResult:
            result = super().send(transaction, timeout_ms, cancellation)
            assert result.status == SendStatus.NOT_SENT
            has_returned.set()
            return result

    async def cancel_send(client: WalletClient) -> None:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5", timeout_ms=0))
        await asyncio.sleep(0)
        wait_until(has_returned.is_set)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert [send.status for send in client.list_sends()] == [SendStatus.UNKNOWN]

    asyncio.run(cancel_send(SignallingClient(devnet.network_path, state_path)))


def test_send_that_a_signal_interrupts_after_it_was_discarded_is_stored(devnet: Devnet, state_path: str) -> None:
    is_interrupted = threading.Event()

    def raise_interrupt(*_: object) -> None:
        if not is_interrupted.is_set():
            is_interrupted.set()
            raise InterruptedError

    class SignallingClient(generated.WalletClient):
        def send(self, transaction: bytes, timeout_ms: int = 0, cancellation: Cancellation | None = None) -> SendResult:
            result = super().send(transaction, timeout_ms, cancellation)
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
            client.send(b"pay 5", timeout_ms=0)
    finally:
        signal.signal(signal.SIGUSR1, old_handler)
    assert [send.status for send in client.list_sends()] == [SendStatus.UNKNOWN]


@pytest.mark.parametrize(("error_type", "expected_count"), [(RuntimeError, 0), (KeyboardInterrupt, 1)])
def test_send_that_cannot_start_is_stored_only_if_it_was_interrupted(
    devnet: Devnet, state_path: str, error_type: type[BaseException], expected_count: int
) -> None:
    client = WalletClient(devnet.network_path, state_path)
    with patch.object(threading.Thread, "start", side_effect=error_type), pytest.raises(error_type):
        client.send(b"pay 7")
    assert len(client.list_sends()) == expected_count


@pytest.mark.parametrize("is_async", [False, True])
def test_repeat_that_cannot_start_a_thread_is_unknown(devnet: Devnet, state_path: str, is_async: bool) -> None:
    client = WalletClient(devnet.network_path, state_path)
    client.send(b"pay 9")
    with patch.object(threading.Thread, "start", side_effect=RuntimeError("can't start new thread")):
        result = asyncio.run(AsyncWalletClient(client).send(b"pay 9")) if is_async else client.send(b"pay 9")
    assert result.status == SendStatus.UNKNOWN
    assert "can't start new thread" in str(result.save_error)


def test_failed_write_is_an_error_only_for_a_new_transaction(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    assert client.send(b"pay 6").save_error is None
    Path(f"{state_path}.tmp").mkdir()
    result = client.send(b"pay 6")
    assert result.status == SendStatus.PENDING and result.save_error
    with pytest.raises(WalletError.StateFile):
        client.send(b"pay 7")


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
    assert result.status == SendStatus.UNKNOWN and result.save_error

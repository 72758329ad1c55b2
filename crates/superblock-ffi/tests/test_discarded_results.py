"""What a result says only once is repeated if a cancellation discards that result."""

import asyncio
import json
import socket
import subprocess
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from superblock import (
    AsyncWalletClient,
    Cancellation,
    Follower,
    SendResult,
    SendStatus,
    WalletClient,
    WalletError,
    WalletOptions,
    compute_transaction_id,
)
from support import EXECUTABLE, TIMEOUT_SECONDS, Devnet, format_peer, start_devnet, wait_until

CALL_ARGUMENTS: dict[str, list[object]] = {
    "sync": [],
    "send": [b"pay 8", 0],
    "confirm": ["00" * 32],
    "confirm_many": [["00" * 32]],
    "check_blocks": [[]],
}


def interrupt_finished_call(call: Callable[[], object]) -> None:
    """Raises `KeyboardInterrupt` in `call` once the library has returned."""

    def raise_interrupt(future: Future[Any]) -> None:
        assert future.exception(TIMEOUT_SECONDS) is None
        raise KeyboardInterrupt

    with patch.object(Future, "result", raise_interrupt), pytest.raises(KeyboardInterrupt):
        call()


def cancel_finished_call(call: Callable[[], Awaitable[object]], on_cancel: Callable[[], object] = lambda: None) -> None:
    """Cancels the task of `call` once the library has returned, and calls `on_cancel` before the task resumes."""

    async def cancel_task() -> None:
        loop, task = asyncio.get_running_loop(), asyncio.ensure_future(call())
        with patch.object(loop, "call_soon_threadsafe", wraps=loop.call_soon_threadsafe) as deliver_result:
            await asyncio.sleep(0)
            wait_until(lambda: deliver_result.called)
        task.cancel()
        on_cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(cancel_task())


def discard_result(client: WalletClient, name: str, is_async: bool) -> None:
    if is_async:
        cancel_finished_call(lambda: getattr(AsyncWalletClient(client), name)(*CALL_ARGUMENTS[name]))
    else:
        interrupt_finished_call(lambda: getattr(client, name)(*CALL_ARGUMENTS[name]))


def discard_update(follower: Follower, is_async: bool) -> None:
    if is_async:
        cancel_finished_call(lambda: anext(aiter(follower)))
    else:
        interrupt_finished_call(follower.wait_for_update)


def reorganize_chain(devnet: Devnet, depth: int) -> None:
    node = json.loads(Path(devnet.network_path).with_name("devnet.json").read_text())["nodes"][0]
    flags = ["--peer", node["peer"], "--data-directory", node["data_directory"], "--depth", str(depth)]
    tip = json.loads(subprocess.check_output([EXECUTABLE, "reorg", "--json", *flags]))["tip"]
    wait_until(lambda: devnet.request_json("/v1/status")["tip"]["hash"] == tip["hash"])


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("name", CALL_ARGUMENTS)
def test_discarded_state_recovery_is_stored_again(devnet: Devnet, state_path: str, name: str, is_async: bool) -> None:
    Path(state_path).write_text("corrupt")
    discard_result(WalletClient(devnet.network_path, state_path), name, is_async)
    client = WalletClient(devnet.network_path, state_path)
    assert [bool(client.sync().state_recovery) for _ in range(2)] == [True, False]


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_follower", [False, True])
@pytest.mark.parametrize("is_reopened", [False, True])
def test_discarded_reorg_is_merged_with_the_next(
    tmp_path: Path, state_path: str, is_reopened: bool, is_follower: bool, is_async: bool
) -> None:
    with start_devnet(tmp_path / "devnet", "--blocks", "2000", "--nodes", "1", "--no-mine") as devnet:
        client = WalletClient(devnet.network_path, state_path)
        first = client.sync().verified
        reorganize_chain(devnet, 6)
        if is_follower:
            discard_update(Follower(client), is_async)
        else:
            discard_result(client, "sync", is_async)
        reorganize_chain(devnet, 2)
        if is_reopened:
            client = WalletClient(devnet.network_path, state_path)
        assert client.sync(0).undecided
        second, third = client.sync().verified, client.sync().verified
        assert first and second and second.reorg and third and not third.reorg
        assert second.reorg.orphaned_tip == second.previous_tip == first.tip
        assert second.reorg.common_block.height == first.tip.height - 6


@pytest.mark.parametrize("is_async", [False, True])
def test_discarded_update_is_repeated_with_its_event_and_stable_send(
    mining_devnet: Devnet, state_path: str, is_async: bool
) -> None:
    client = WalletClient(mining_devnet.network_path, state_path)
    follower, transaction_id = Follower(client, interval_ms=100), client.send(b"pay 5").id
    wait_until(lambda: any(send.is_stable for send in client.sync().sends))
    follower.watch_payment(transaction_id)
    for _ in range(2):
        discard_update(follower, is_async)
    updates = [follower.wait_for_update() for _ in range(2)]
    assert [[event.kind for event in update.events] for update in updates] == [["confirmed"], []]
    assert [[send.is_stable for send in update.sync.sends] for update in updates] == [[True], []]


def test_send_that_is_cancelled_twice_is_stored_before_it_returns(
    devnet: Devnet, state_path: str, silent_peer: socket.socket
) -> None:
    client = WalletClient(devnet.network_path, state_path, WalletOptions(peers=[format_peer(silent_peer)]))
    may_start, send_transaction = threading.Event(), client.send

    async def cancel_send() -> None:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5"))
        for _ in range(5):
            await asyncio.sleep(0)
            task.cancel()
        has_returned_early = task.done()
        may_start.set()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert not has_returned_early and len(client.list_sends()) == 1

    with patch.object(client, "send", lambda *arguments: may_start.wait() and send_transaction(*arguments)):
        asyncio.run(cancel_send())


async def discard_first_attempt(client: WalletClient, timeout_ms: int) -> None:
    """A cancelled first attempt returns its outcome, and the cancellation follows at the next `await`."""
    with suppress(WalletError.StateFile):
        await AsyncWalletClient(client).send(b"pay 5", timeout_ms, is_first_attempt=True)
    await asyncio.sleep(TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_discarded_send_is_stored_again_unless_it_is_withdrawn(
    devnet: Devnet, state_path: str, is_withdrawn: bool
) -> None:
    client = WalletClient(devnet.network_path, state_path)
    cancel_finished_call(
        lambda: discard_first_attempt(client, 0),
        lambda: is_withdrawn and client.withdraw_send(compute_transaction_id(b"pay 5")),
    )
    assert len(client.list_sends()) == (0 if is_withdrawn else 1)


@pytest.mark.parametrize("timeout_ms", [0, 45_000])
def test_discarded_send_that_cannot_be_stored_is_reported(devnet: Devnet, state_path: str, timeout_ms: int) -> None:
    client = WalletClient(devnet.network_path, state_path)
    Path(f"{state_path}.tmp").mkdir()
    cancel_finished_call(lambda: discard_first_attempt(client, timeout_ms))
    assert client.sync().state_recovery and not client.list_sends(), "W64"


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_restored_send_is_stored_unless_it_is_withdrawn(devnet: Devnet, state_path: str, is_withdrawn: bool) -> None:
    client = WalletClient(devnet.network_path, state_path)
    result = client.send(b"pay 5", 0, is_first_attempt=True)
    if is_withdrawn:
        client.withdraw_send(result.id)
    client.restore_send(b"pay 5", result)
    assert len(client.list_sends()) == (0 if is_withdrawn else 1)


def test_send_that_is_interrupted_twice_is_stored_before_it_returns(devnet: Devnet, state_path: str) -> None:
    client, generated_class = WalletClient(devnet.network_path, state_path), WalletClient.__mro__[1]
    may_start, send_transaction = threading.Event(), vars(generated_class)["send"]
    interrupts = [KeyboardInterrupt()] * 2

    def interrupt_wait(wait: Callable[..., object]) -> Callable[..., object]:
        def run_wait(*arguments: object) -> object:
            if interrupts:
                raise interrupts.pop()
            may_start.set()
            return wait(*arguments)

        return run_wait

    def send_when_started(*arguments: object) -> object:
        return may_start.wait(TIMEOUT_SECONDS) and send_transaction(*arguments)

    with (
        patch.object(generated_class, "send", send_when_started),
        patch.object(Future, "result", interrupt_wait(Future.result)),
        patch.object(Future, "exception", interrupt_wait(Future.exception)),
        patch.object(threading.Thread, "join", interrupt_wait(threading.Thread.join)),
        pytest.raises(KeyboardInterrupt),
    ):
        client.send(b"pay 5")
    assert not interrupts and len(client.list_sends()) == 1


def test_cancelled_send_does_not_undo_a_withdrawal_that_precedes_its_write(devnet: Devnet, state_path: str) -> None:
    client, cancellation = WalletClient(devnet.network_path, state_path), Cancellation()
    cancellation.cancel()
    client.withdraw_send(compute_transaction_id(b"pay 5"))
    with pytest.raises(WalletError.Cancelled):
        client.send(b"pay 5", cancellation=cancellation)
    assert not client.list_sends()
    client.resume_send(b"pay 5")
    assert client.send(b"pay 5").accepted_peer_count > 0


def test_withdrawal_before_a_cancelled_task_resumes_is_kept(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    may_start, has_ended, send_transaction = threading.Event(), threading.Event(), client.send

    def send_when_started(*arguments: Any) -> object:  # noqa: ANN401
        try:
            return may_start.wait(TIMEOUT_SECONDS) and send_transaction(*arguments)
        finally:
            has_ended.set()

    async def cancel_and_withdraw() -> None:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5"))
        await asyncio.sleep(0)
        task.cancel()
        client.withdraw_send(compute_transaction_id(b"pay 5"))
        may_start.set()
        assert has_ended.wait(TIMEOUT_SECONDS)
        with pytest.raises(asyncio.CancelledError):
            await task

    with patch.object(client, "send", send_when_started):
        asyncio.run(cancel_and_withdraw())
    assert not client.list_sends()


def test_withdrawal_after_the_cancellation_of_a_task_group_is_kept(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    may_start, has_ended, send_transaction = threading.Event(), threading.Event(), client.send

    def send_when_started(*arguments: Any) -> object:  # noqa: ANN401
        try:
            return may_start.wait(TIMEOUT_SECONDS) and send_transaction(*arguments)
        finally:
            has_ended.set()

    async def send_in_group() -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(AsyncWalletClient(client).send(b"pay 5"))

    async def cancel_and_withdraw() -> None:
        task = asyncio.create_task(send_in_group())
        for _ in range(2):
            await asyncio.sleep(0)
        task.cancel()
        client.withdraw_send(compute_transaction_id(b"pay 5"))
        may_start.set()
        has_ended.wait(TIMEOUT_SECONDS)
        await asyncio.gather(task, return_exceptions=True)

    with patch.object(client, "send", send_when_started):
        asyncio.run(cancel_and_withdraw())
    assert not client.list_sends(), "W44: the withdrawn send is stored"


def send_with_delayed_write(client: WalletClient, before_write: Callable[[], object]) -> SendResult:
    """Calls `before_write` between the start of an asynchronous send and its first write."""
    may_start, send_transaction = threading.Event(), client.send

    async def run_send() -> SendResult:
        task = asyncio.create_task(AsyncWalletClient(client).send(b"pay 5"))
        await asyncio.sleep(0)
        before_write()
        may_start.set()
        return await task

    with patch.object(
        client, "send", lambda *arguments: may_start.wait(TIMEOUT_SECONDS) and send_transaction(*arguments)
    ):
        return asyncio.run(run_send())


def test_withdrawal_overrides_every_send_until_a_resumption(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    result = send_with_delayed_write(client, lambda: client.withdraw_send(compute_transaction_id(b"pay 5").upper()))
    assert (result.status, result.accepted_peer_count, result.is_withdrawn) == (SendStatus.UNKNOWN, 0, True)
    assert client.send(b"pay 5").is_withdrawn and not client.list_sends()
    asyncio.run(AsyncWalletClient(client).resume_send(b"pay 5"))
    assert asyncio.run(AsyncWalletClient(client).send(b"pay 5")).status == SendStatus.PENDING
    assert len(client.list_sends()) == 1


def test_send_ignores_the_withdrawals_of_other_transactions_and_clients(devnet: Devnet, state_path: str) -> None:
    client, other_client = (WalletClient(devnet.network_path, state_path + suffix) for suffix in ["", "2"])
    transaction_id = compute_transaction_id(b"pay 5")
    result = send_with_delayed_write(
        client, lambda: (client.withdraw_send("00" * 32), other_client.withdraw_send(transaction_id))
    )
    assert result.status == SendStatus.PENDING and len(client.list_sends()) == 1


def test_withdrawal_before_a_cancelled_task_group_starts_its_send_is_kept(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    has_ended, send_transaction = threading.Event(), client.send

    def send_and_notify(*arguments: Any) -> object:  # noqa: ANN401
        try:
            return send_transaction(*arguments)
        finally:
            has_ended.set()

    async def delay_cancellation() -> None:
        has_ended.wait(TIMEOUT_SECONDS)

    async def send_in_group() -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(AsyncWalletClient(client).send(b"pay 5"))
            group.create_task(delay_cancellation())

    async def cancel_and_withdraw() -> None:
        task = asyncio.create_task(send_in_group())
        await asyncio.sleep(0)
        task.cancel()
        client.withdraw_send(compute_transaction_id(b"pay 5"))
        await asyncio.gather(task, return_exceptions=True)

    with patch.object(client, "send", send_and_notify):
        asyncio.run(cancel_and_withdraw())
    assert not client.list_sends(), "W44: the withdrawn send is stored"

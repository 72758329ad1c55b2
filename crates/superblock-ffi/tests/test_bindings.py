"""Tests of the blocking calls against a real devnet."""

import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from superblock import (
    BlockId,
    Cancellation,
    Follower,
    FollowListener,
    PaymentStatus,
    Phase,
    ProgressListener,
    SendStatus,
    SyncProgress,
    SyncResult,
    WalletClient,
    WalletError,
    WalletOptions,
)
from support import TIMEOUT_SECONDS, Devnet, format_peer


class ProgressCallback(ProgressListener):
    def __init__(self, callback: Callable[[SyncProgress], None]) -> None:
        self.callback = callback

    def on_progress(self, progress: SyncProgress) -> None:
        self.callback(progress)


class UpdateCallback(FollowListener):
    def __init__(self, callback: Callable[[SyncResult], None]) -> None:
        self.callback = callback

    def on_update(self, result: SyncResult) -> None:
        self.callback(result)


def run_cancelled_sync(network_path: str, state_path: str, phase: Phase) -> bool:
    """Returns whether the cancellation in `phase` ended the sync before it completed."""
    cancellation = Cancellation()
    listener = ProgressCallback(lambda progress: cancellation.cancel() if progress.phase == phase else None)
    client = WalletClient(network_path, state_path, WalletOptions(progress_listener=listener))
    try:
        client.sync(cancellation=cancellation)
    except WalletError.Cancelled:
        return True
    return False


def test_python_cycles_leak_nothing(devnet: Devnet, state_path: str) -> None:
    def count_resources() -> list[int]:
        return [len(os.listdir(f"/proc/self/{name}")) for name in ("task", "fd")]

    phases = [Phase.CONNECTING, Phase.VERIFYING, Phase.SAVING]
    cancelled_phases = set()
    initial_counts = count_resources()
    for cycle in range(1000):
        Path(state_path).unlink(missing_ok=True)
        if run_cancelled_sync(devnet.network_path, state_path, phases[cycle % 3]):
            cancelled_phases.add(phases[cycle % 3])
        result = WalletClient(devnet.network_path, state_path).sync()
        assert (result.undecided, result.state_recovery, result.save_error) == (None, None, None)
    assert cancelled_phases == set(phases)
    # The kernel lists a joined thread until it has finished exiting.
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while any(count > initial for count, initial in zip(count_resources(), initial_counts, strict=True)):
        assert time.monotonic() < deadline, f"threads and descriptors: {initial_counts}, then {count_resources()}"
        time.sleep(0.01)
    assert os.listdir(Path(state_path).parent) == ["wallet.state"]


def test_cancellation_from_another_thread_closes_the_connection(
    devnet: Devnet, state_path: str, silent_peer: socket.socket
) -> None:
    with ThreadPoolExecutor() as executor:
        options = WalletOptions(peers=[format_peer(silent_peer)])
        client, cancellation = WalletClient(devnet.network_path, state_path, options), Cancellation()
        call = executor.submit(client.sync, cancellation=cancellation)
        with silent_peer.accept()[0] as connection:
            assert connection.recv(1000)
            cancellation.cancel()
            assert isinstance(call.exception(), WalletError.Cancelled)
            with pytest.raises(ConnectionResetError):
                connection.recv(1000)
        message = "the deadline passed before a tip was verified"
        undecided = client.sync(timeout_ms=50).undecided
        assert undecided and undecided.retry_after_ms is not None
        assert (undecided.reason, undecided.message, undecided.can_retry) == ("deadline", message, True)


def test_forked_children_draw_their_own_nonces(devnet: Devnet, state_path: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as silent_peer:
        silent_peer.bind(("127.0.0.1", 0))
        silent_peer.settimeout(TIMEOUT_SECONDS)
        options = WalletOptions(peers=[f"{'ab' * 64}@127.0.0.1:{silent_peer.getsockname()[1]}"])
        client = WalletClient(devnet.network_path, state_path, options)
        client.sync(timeout_ms=1000)
        for _ in range(3):
            if (process_id := os.fork()) == 0:
                client.sync(timeout_ms=1000)
                os._exit(0)
            os.waitpid(process_id, 0)
        silent_peer.sendto(b"end", silent_peer.getsockname())
        # The nonce follows the type byte and the tag. A sync's audit samples come from the same seed.
        datagrams = iter(lambda: silent_peer.recv(2000), b"end")
        # A hello has bytes 0 and 2 after a constant nonce. The claim request follows the first unanswered hello.
        nonces = {datagram[9:25] for datagram in datagrams if datagram[25:27] != bytes([0, 2])}
        assert len(nonces) == 4


def test_failed_confirm_differs_from_an_absent_payment(devnet: Devnet, state_path: str) -> None:
    client = WalletClient(devnet.network_path, state_path)
    assert client.confirm("00" * 32).status == PaymentStatus.NOT_FOUND
    assert client.confirm("00" * 32, timeout_ms=0).status == PaymentStatus.UNKNOWN


def test_follow_sees_a_new_payment_confirmed(mining_devnet: Devnet, state_path: str) -> None:
    client, cancellation = WalletClient(mining_devnet.network_path, state_path), Cancellation()
    transaction_id = mining_devnet.request_json("/v1/transactions", b"pay 5")["id"]
    confirmed = threading.Event()
    deadline = time.monotonic() + TIMEOUT_SECONDS

    def handle_update(_result: SyncResult) -> None:
        confirmation = client.confirm(transaction_id).confirmation
        if confirmation and confirmation.confirmation_count >= 3:
            confirmed.set()
        if confirmed.is_set() or time.monotonic() > deadline:
            cancellation.cancel()

    client.follow(UpdateCallback(handle_update), cancellation, interval_ms=100)
    assert confirmed.is_set()


def test_listener_exception_ends_follow(devnet: Devnet, state_path: str) -> None:
    def raise_error(_event: object) -> None:
        raise ValueError("expected failure")

    options = WalletOptions(progress_listener=ProgressCallback(raise_error))
    with pytest.raises(WalletError.Listener, match="expected failure"):
        WalletClient(devnet.network_path, state_path, options).follow(UpdateCallback(raise_error), Cancellation())


def test_errors_name_their_cause(devnet: Devnet, state_path: str, tmp_path: Path) -> None:
    with pytest.raises(WalletError.NetworkFile, match=r"missing\.toml"):
        WalletClient(str(tmp_path / "missing.toml"), state_path)
    with pytest.raises(WalletError.StateFile, match="Is a directory"):
        WalletClient(devnet.network_path, str(tmp_path))
    with pytest.raises(WalletError.InvalidArgument, match="socks5_proxy"):
        WalletClient(devnet.network_path, state_path, WalletOptions(socks5_proxy="9050"))
    with pytest.raises(WalletError.InvalidArgument, match="direct_peer_count is 0"):
        WalletClient(devnet.network_path, state_path, WalletOptions(direct_peer_count=0))
    with pytest.raises(WalletError.InvalidArgument, match="minimum_peers is 0"):
        WalletClient(devnet.network_path, state_path, WalletOptions(minimum_peers=0))
    with pytest.raises(WalletError.InvalidArgument, match="64 hexadecimal digits"):
        WalletClient(devnet.network_path, state_path).confirm("abc")
    with pytest.raises(WalletError.InvalidArgument, match="transaction_ids"):
        WalletClient(devnet.network_path, state_path).confirm_many(["00" * 32, "abc"])
    with pytest.raises(WalletError.InvalidArgument, match="blocks"):
        WalletClient(devnet.network_path, state_path).check_blocks([BlockId(height=1, hash="abc")])
    with pytest.raises(WalletError.InvalidArgument, match="16385"):
        WalletClient(devnet.network_path, state_path).send(bytes(16385))
    with pytest.raises(WalletError.NetworkFile, match="line 1"):
        WalletClient.from_network_bytes(b"not TOML", state_path)


def test_results_describe_the_peers_and_the_network(devnet: Devnet, state_path: str) -> None:
    result = WalletClient(devnet.network_path, state_path).sync()
    assert (result.asked_peer_count, result.network_failure) == (8, None)
    assert result.answered_peer_count > 4
    assert [peer.outcome for peer in result.peers].count("agreed") == result.answered_peer_count
    assert result.carrier == "udp"
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        options = WalletOptions(socks5_proxy=f"127.0.0.1:{closed_port.getsockname()[1]}")
        client = WalletClient(devnet.network_path, state_path, options)
        result, sent = client.sync(timeout_ms=3000), client.send(b"pay 5", 3000, is_first_attempt=True)
    assert (result.answered_peer_count, sent.accepted_peer_count) == (0, 0)
    assert result.network_failure and result.network_failure.reason == "proxy_unreachable"
    assert sent.network_failure == result.network_failure
    assert (result.carrier, sent.status, client.list_sends()) == (None, SendStatus.NOT_SENT, [])


def test_follower_reports_that_a_stored_block_is_orphaned(devnet: Devnet, state_path: str) -> None:
    block = devnet.request_json("/v1/blocks/100")
    follower = Follower(WalletClient(devnet.network_path, state_path))
    follower.watch_payment(block["transactions"][0], BlockId(height=99, hash="11" * 32))
    follower.watch_payment("22" * 32)
    follower.unwatch_payment("22" * 32)
    update = next(iter(follower))
    assert [payment.id for payment in update.payments] == block["transactions"][:1]
    assert [(event.kind, event.block.hash) for event in update.events] == [
        ("reorged", "11" * 32),
        ("confirmed", block["hash"]),
    ]

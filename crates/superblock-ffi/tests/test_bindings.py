"""Tests of the bindings against a real devnet. scripts/check-bindings builds what they need."""

import fcntl
import json
import os
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from superblock import (
    Cancellation,
    FollowListener,
    PaymentStatus,
    Phase,
    ProgressListener,
    SyncProgress,
    SyncResult,
    Undecided,
    WalletClient,
    WalletError,
    WalletOptions,
)

EXECUTABLE = os.environ["SUPERBLOCK_EXECUTABLE"]
BINDINGS_DIRECTORY = Path(os.environ["SUPERBLOCK_BINDINGS"])
EXAMPLES_DIRECTORY = Path(__file__).parent.parent / "examples"
TIMEOUT_SECONDS = 120


@dataclass
class Devnet:
    network_path: str
    http_url: str

    def request_json(self, path: str, body: bytes | None = None) -> dict[str, Any]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.http_url + path, body, TIMEOUT_SECONDS) as response:
            return dict(json.load(response))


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


def start_devnet(directory: Path, flags: list[str]) -> Iterator[Devnet]:
    command = [EXECUTABLE, "devnet", "--json", "--directory", str(directory), "--blocks", "20000", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            nodes = json.loads(process.stdout.readline())["nodes"]
            yield Devnet(str(directory / "network.toml"), nodes[0]["http"])
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    yield from start_devnet(tmp_path_factory.mktemp("devnet"), ["--nodes", "8", "--no-mine"])


@pytest.fixture
def mining_devnet(tmp_path: Path) -> Iterator[Devnet]:
    yield from start_devnet(tmp_path / "devnet", ["--nodes", "2", "--mining-interval", "200ms"])


@pytest.fixture
def state_path(tmp_path: Path) -> str:
    return str(tmp_path / "wallet.state")


def build_java_command(main_class: str) -> list[str]:
    directory = BINDINGS_DIRECTORY / "kotlin"
    class_path = f"{directory}/examples.jar:{os.environ['JNA_JAR']}"
    return ["java", f"-Djna.library.path={directory}", "-cp", class_path, main_class]


@pytest.mark.parametrize("language", ["python", "kotlin"])
def test_example_prints_tip_and_confirmation_count(devnet: Devnet, state_path: str, language: str) -> None:
    command = {
        "python": [sys.executable, str(EXAMPLES_DIRECTORY / "wallet.py")],
        "kotlin": build_java_command("WalletKt"),
    }[language]
    tip = devnet.request_json("/v1/status")["tip"]
    transaction_id = devnet.request_json("/v1/blocks/100")["transactions"][0]
    output = subprocess.check_output([*command, devnet.network_path, state_path, transaction_id], text=True)
    assert output == f"tip {tip['hash']} at height {tip['height']}\n{tip['height'] - 99} confirmations\n"


def test_kotlin_cycles_leak_nothing(devnet: Devnet, state_path: str) -> None:
    subprocess.run([*build_java_command("LeakTestKt"), devnet.network_path, state_path], check=True)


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
    with Path(f"{state_path}.lock").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_cancellation_from_another_thread_closes_the_connection(devnet: Devnet, state_path: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_peer, ThreadPoolExecutor() as executor:
        silent_peer.settimeout(TIMEOUT_SECONDS)
        options = WalletOptions(peers=[f"{'ab' * 32}@127.0.0.1:{silent_peer.getsockname()[1]}"])
        client, cancellation = WalletClient(devnet.network_path, state_path, options), Cancellation()
        call = executor.submit(client.sync, cancellation=cancellation)
        with silent_peer.accept()[0] as connection:
            assert connection.recv(1000)
            cancellation.cancel()
            assert isinstance(call.exception(), WalletError.Cancelled)
            with pytest.raises(ConnectionResetError):
                connection.recv(1000)
        message = "the deadline passed before a tip was verified"
        assert client.sync(timeout_ms=50).undecided == Undecided(reason="deadline", message=message, can_retry=True)


def test_forked_children_draw_their_own_nonces(devnet: Devnet, state_path: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as silent_peer:
        silent_peer.bind(("127.0.0.1", 0))
        silent_peer.settimeout(TIMEOUT_SECONDS)
        options = WalletOptions(peers=[f"{'ab' * 64}@127.0.0.1:{silent_peer.getsockname()[1]}"])
        client = WalletClient(devnet.network_path, state_path, options)
        client.sync(timeout_ms=200)
        for _ in range(3):
            if (process_id := os.fork()) == 0:
                client.sync(timeout_ms=200)
                os._exit(0)
            os.waitpid(process_id, 0)
        silent_peer.sendto(b"end", silent_peer.getsockname())
        # The nonce follows the type byte and the tag. A sync's audit samples come from the same seed.
        nonces = {datagram[9:25] for datagram in iter(lambda: silent_peer.recv(2000), b"end")}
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
    with pytest.raises(WalletError.InvalidArgument, match="64 hexadecimal digits"):
        WalletClient(devnet.network_path, state_path).confirm("abc")

"""Runs examples/pay.py through a reorg, with and without kills."""

import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from superblock import SendStatus, WalletClient, compute_transaction_id
from support import CRATE_DIRECTORY, EXECUTABLE, TIMEOUT_SECONDS, Devnet, find_free_port, start_process, wait_until

EXAMPLE_PATH = CRATE_DIRECTORY / "examples/pay.py"
TRANSACTION = "pay 5 to the shop"
TRANSACTION_ID = compute_transaction_id(TRANSACTION.encode())

# Runs a script, and kills it before its Nth executed line. Arguments: N SCRIPT ARGUMENTS...
KILLING_RUNNER = """
import itertools, os, runpy, signal, sys
_, line_limit, *sys.argv = sys.argv
line_counter = itertools.count(1)
def trace_line(frame, event, _argument):
    if event == "line" and next(line_counter) == int(line_limit):
        os.kill(os.getpid(), signal.SIGKILL)
    return trace_line
sys.settrace(lambda frame, *_: trace_line if frame.f_code.co_filename == sys.argv[0] else None)
runpy.run_path(sys.argv[0])
"""


def find_free_address() -> str:
    return f"127.0.0.1:{find_free_port()}"


class Network:
    """One peer that serves the branch which the test selects."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.address = directory, find_free_address()
        self.run_command("generate", "--blocks", "2000", "--output-directory", "history")
        peer = f"{self.run_command('key', 'generate', 'node.key').split()[-1]}@{self.address}"
        self.run_command(
            "network-file", "--network", "history/network.toml", "--output", "network.toml", "--peer", peer
        )

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([EXECUTABLE, *arguments], cwd=self.directory, text=True)

    def copy_branch(self, source: str, branch: str) -> None:
        shutil.rmtree(self.directory / branch, ignore_errors=True)
        shutil.copytree(self.directory / source, self.directory / branch)

    @contextmanager
    def start_node(self, branch: str, address: str, *flags: str) -> Iterator[Devnet]:
        def is_ready() -> bool:
            with suppress(OSError):
                return bool(node.request_json("/v1/status")["ready"])
            return False

        http_address = find_free_address()
        node = Devnet(str(self.directory / "network.toml"), f"http://{http_address}")
        command = [EXECUTABLE, "node", "--network", "history/network.toml", "--key-file", "node.key", *flags]
        command += ["--data-directory", branch, "--listen", address, "--http", http_address]
        with start_process(*command, cwd=self.directory, stderr=subprocess.DEVNULL):
            wait_until(is_ready)
            yield node

    def mine_privately(self, branch: str, interval: str, is_done: Callable[[Devnet], object]) -> None:
        with self.start_node(branch, find_free_address(), "--mine", "--mining-interval", interval) as node:
            wait_until(lambda: is_done(node))


def get_tip(node: Devnet) -> dict[str, Any]:
    return dict(node.request_json("/v1/status")["tip"])


def list_payment_blocks(node: Devnet) -> list[tuple[int, str]]:
    blocks = (node.request_json(f"/v1/blocks/{height}") for height in range(2001, get_tip(node)["height"] + 1))
    return [(block["height"], block["hash"]) for block in blocks if TRANSACTION_ID in block["transactions"]]


def has_passed(monotonic_time: float) -> bool:
    return time.monotonic() >= monotonic_time


class Wallet:
    def __init__(self, directory: Path, is_killed: bool) -> None:
        self.path, self.log_path, self.is_killed = directory / "wallet.state", directory / "wallet.log", is_killed
        self.arguments = [str(EXAMPLE_PATH), str(directory / "network.toml"), str(self.path), TRANSACTION]
        self.generator = random.Random(1)
        self.process: subprocess.Popen[bytes] | None = None
        self.log_path.touch()

    def start(self, line_limit: int) -> subprocess.Popen[bytes]:
        with self.log_path.open("ab") as log:
            command = [sys.executable, "-u", "-c", KILLING_RUNNER, str(line_limit), *self.arguments]
            return subprocess.Popen(command, stdout=log)

    def run_and_kill(self, line_limit: int, is_due: Callable[[], bool]) -> None:
        with self.start(line_limit) as process:
            try:
                wait_until(lambda: process.poll() is not None or is_due())
            finally:
                process.kill()
        assert process.returncode in (0, -signal.SIGKILL)

    def run_until(self, pattern: str, block: tuple[int, str] | None, is_final: bool = False) -> None:
        """Returns once the wallet has printed `pattern`, and its state has the payment in `block`, or else pending."""
        expected = (TRANSACTION_ID, SendStatus.CONFIRMED if block else SendStatus.PENDING, block, is_final)

        def is_done() -> bool:
            return bool(re.search(pattern, self.log_path.read_text(), re.DOTALL)) and self.read_sends() == [expected]

        if not self.is_killed:
            self.process = self.process or self.start(0)
            wait_until(is_done)
            return
        for line_limit in range(1, 200):
            start = time.monotonic()
            self.run_and_kill(line_limit, is_done)
            if is_done():
                return
            # A kill at a random time can be inside the library or the database.
            kill_time = time.monotonic() + self.generator.uniform(0.5, 1) * (time.monotonic() - start)
            self.run_and_kill(0, partial(has_passed, kill_time))
        pytest.fail(f"the wallet did not print {pattern!r}: {self.log_path.read_text()}")

    def read_sends(self) -> list[Any]:
        return [
            (
                send.id,
                send.status,
                send.block and (send.block.height, send.block.hash),
                (send.confirmation_count or 0) >= 6,
            )
            for send in WalletClient(self.arguments[1], str(self.path)).list_sends()
        ]

    def close(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()


@pytest.mark.parametrize("is_killed", [False, True])
def test_payment_reaches_6_confirmations_through_a_reorg(tmp_path: Path, is_killed: bool) -> None:
    network = Network(tmp_path)
    with closing(Wallet(tmp_path, is_killed)) as wallet:
        network.copy_branch("history", "sent")
        with network.start_node("sent", network.address):
            wallet.run_until("pending", None)

        # The miner stops at a random height, and the payment must not become final on this branch.
        while True:
            network.copy_branch("sent", "orphaned")
            network.mine_privately("orphaned", "500ms", list_payment_blocks)
            with network.start_node("orphaned", find_free_address()) as node:
                (orphaned_block,), orphaned_tip = list_payment_blocks(node), get_tip(node)
            if orphaned_tip["height"] < orphaned_block[0] + 5:
                break
        with network.start_node("orphaned", network.address):
            wallet.run_until("confirmed", orphaned_block)

        network.copy_branch("history", "final")
        network.mine_privately("final", "50ms", lambda node: int(get_tip(node)["work"]) > int(orphaned_tip["work"]))
        with network.start_node("final", network.address) as node:
            assert list_payment_blocks(node) == []
            wallet.run_until("confirmed.*pending" if is_killed else "confirmed.*orphaned", None)

        with network.start_node("final", network.address, "--mine", "--mining-interval", "300ms") as node:
            wait_until(lambda: list_payment_blocks(node))
            (final_block,) = list_payment_blocks(node)
            wallet.run_until("", final_block, is_final=True)
            assert get_tip(node)["height"] >= final_block[0] + 5
            assert list_payment_blocks(node) == [final_block]
        assert (wallet.process or wallet.start(0)).wait(TIMEOUT_SECONDS) == 0


def test_payment_that_cannot_be_stored_fails(devnet: Devnet, state_path: str) -> None:
    Path(f"{state_path}.tmp").mkdir()
    command = [sys.executable, str(EXAMPLE_PATH), devnet.network_path, state_path, TRANSACTION]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == 1 and "not stored" in result.stderr


def test_documentation_shows_the_example() -> None:
    assert f"```python\n{EXAMPLE_PATH.read_text()}```" in (CRATE_DIRECTORY / "../../docs/bindings.md").read_text()

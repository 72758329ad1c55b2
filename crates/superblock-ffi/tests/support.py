"""Starts networks, and the programs of each language."""

import json
import os
import random
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

EXECUTABLE = os.environ["SUPERBLOCK_EXECUTABLE"]
CRATE_DIRECTORY = Path(__file__).parent.parent
TIMEOUT_SECONDS = 120
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PORT_CANDIDATES = iter(random.sample(range(10000, 32768), 10000))


@dataclass
class Devnet:
    network_path: str
    http_url: str

    def request_json(self, path: str, body: bytes | None = None) -> dict[str, Any]:
        with HTTP_OPENER.open(self.http_url + path, body, TIMEOUT_SECONDS) as response:
            return dict(json.load(response))


@contextmanager
def start_process(*command: str | Path, **options: Any) -> Iterator[subprocess.Popen[str]]:  # noqa: ANN401
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def start_devnet(directory: Path, *flags: str) -> Iterator[Devnet]:
    with start_process(EXECUTABLE, "devnet", "--json", "--directory", directory, *flags) as process:
        assert process.stdout
        yield Devnet(str(directory / "network.toml"), json.loads(process.stdout.readline())["nodes"][0]["http"])


def find_free_port() -> int:
    """Returns a port for TCP and UDP below the ephemeral range, so that no outgoing connection takes it."""
    while True:
        address = ("127.0.0.1", next(PORT_CANDIDATES))
        with suppress(OSError), socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(address)
            return address[1]


def format_peer(listener: socket.socket) -> str:
    return f"{'ab' * 32}@127.0.0.1:{listener.getsockname()[1]}"


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.01)


def build_command(language: str, program: str) -> list[str]:
    """Returns the command that runs `program`, which scripts/install-bindings has built."""
    directory = os.environ["SUPERBLOCK_BINDINGS"]
    python_paths = {"Wallet": "examples/wallet.py", "Measure": "benchmarks/measure.py"}
    return {
        "python": [sys.executable, str(CRATE_DIRECTORY / python_paths.get(program, ""))],
        "kotlin": ["java", f"-Djna.library.path={directory}/kotlin", f"{program}Kt"],
        "swift": [str(CRATE_DIRECTORY / "scripts/run-with-swift"), f"{directory}/App/.build/release/{program}"],
    }[language]

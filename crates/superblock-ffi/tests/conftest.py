"""The fixtures of the bindings' tests. scripts/check-bindings builds what they need."""

import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import TIMEOUT_SECONDS, Devnet, start_devnet


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with start_devnet(tmp_path_factory.mktemp("devnet"), "--blocks", "20000", "--nodes", "8", "--no-mine") as devnet:
        yield devnet


@pytest.fixture
def mining_devnet(tmp_path: Path) -> Iterator[Devnet]:
    """Has one node, so that it never forks."""
    with start_devnet(tmp_path / "devnet", "--blocks", "20000", "--nodes", "1", "--mining-interval", "200ms") as devnet:
        yield devnet


@pytest.fixture
def state_path(tmp_path: Path) -> str:
    return str(tmp_path / "wallet.state")


@pytest.fixture
def silent_peer() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        yield listener

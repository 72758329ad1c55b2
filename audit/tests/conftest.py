"""Records one short run for all tests."""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from recording import HISTORY_HEIGHT

from superblock_audit.check import check_run
from superblock_audit.loopback import LoopbackRun, wait_until
from superblock_audit.records import Json

RARE_CHECKS = ("confirmation_not_hidden", "reorg_reported", "orphaned_send_is_reported")


@pytest.fixture(scope="session")
def recorded_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[LoopbackRun, list[Json]]]:
    executable, directory = Path(os.environ["SUPERBLOCK_EXECUTABLE"]), tmp_path_factory.mktemp("audit") / "run"
    with ExitStack() as stack:
        run = LoopbackRun(executable, directory, stack, ["--nodes", "3", "--blocks", str(HISTORY_HEIGHT)], "2s")

        def has_evidence() -> bool:
            counts = check_run(run.read_records(), run.network_path, run.history_url, 0).check_counts
            calls = [record for record in run.read_records() if record.get("sync", {}).get("tip")]
            has_relays = sum(len(link["relay_datagrams"]) > 1 for call in calls for link in call["links"]) > 3
            return has_relays and min(counts[promise] for promise in RARE_CHECKS) > 3

        with run.record_clients(wallet_count=10):
            wait_until(lambda: run.nodes[1].fetch_status()["tip"]["height"] > HISTORY_HEIGHT + 4, "mined blocks")
            run.nodes[1].send_signal(signal.SIGKILL)
            run.nodes[1].start_process()
            wait_until(has_evidence, "confirmed payments")
        yield run, run.collect_records()

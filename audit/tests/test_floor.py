"""Records a run with monitors and a dead peer, then alters it and expects a violation of the third promise."""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from recording import HISTORY_HEIGHT, Recording

from superblock_audit import answers
from superblock_audit.evidence import Evidence
from superblock_audit.loopback import LoopbackRun, wait_until
from superblock_audit.records import Json

PROMISE = "work_of_ready_monitor"
RecordedRun = tuple[LoopbackRun, list[Json]]


@pytest.fixture(scope="module")
def monitored_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RecordedRun]:
    executable, directory = Path(os.environ["SUPERBLOCK_EXECUTABLE"]), tmp_path_factory.mktemp("floor") / "run"
    flags = ["--nodes", "3", "--monitors", "3", "--blocks", str(HISTORY_HEIGHT)]
    with ExitStack() as stack:
        run = LoopbackRun(executable, directory, stack, flags, "5s")
        wait_until(lambda: all(node.fetch_status()["ready"] for node in run.nodes), "readiness")
        run.nodes[2].send_signal(signal.SIGKILL)
        run.nodes[2].mark_fault("kill")
        with run.record_clients(wallet_count=1):
            wait_until(lambda: Recording(run, run.read_records()).check_promises().check_counts[PROMISE], "a check")
        yield run, run.read_records()


def test_real_run_keeps_the_floor(monitored_run: RecordedRun) -> None:
    report = Recording(*monitored_run).check_promises()
    assert report.check_counts[PROMISE] > 0
    assert PROMISE not in report.violations


def test_tip_below_the_floor_is_reported(monitored_run: RecordedRun) -> None:
    recording = Recording(*monitored_run)
    for call in recording.list_records(type="monitored_call"):
        call["sync"].update(tip=recording.fetch_old_tip(), is_attested=False)
    assert PROMISE in recording.check_promises().violations


def test_adoption_without_a_running_monitor_is_reported(monitored_run: RecordedRun) -> None:
    recording = Recording(*monitored_run)
    call = min(recording.list_records(type="monitored_call"), key=lambda call: call["start"])
    marker = {"type": "event", "message": "kill", "time": call["start"] - 0.001}
    recording.records += [marker | {"node": monitor} for monitor in call["monitors"]]
    assert PROMISE in recording.check_promises().violations


def test_tip_below_an_undrawn_entrys_is_reported(monitored_run: RecordedRun) -> None:
    recording = Recording(*monitored_run)
    assert "work_of_every_answering_node" not in recording.check_promises().violations
    for call in recording.list_records(type="monitored_call"):
        call["sync"].update(tip=recording.fetch_old_tip(), peers=[])
        for link in call["links"]:
            link.update(packets=[], relay_datagrams=[], claim_datagrams=[], has_claim_request=False)
    assert "work_of_every_answering_node" in recording.check_promises().violations


def test_claim_does_not_excuse_a_distant_hello(monitored_run: RecordedRun, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each node claims the adopted tip, and states its real one in a hello."""
    recording, list_states = Recording(*monitored_run), Evidence.list_states
    claim = recording.fetch_old_tip() | {"is_ready": True, "message": "tip_changed", "time": 0}
    monkeypatch.setattr(answers, "list_delivered_tips", lambda _: [(0, claim)])
    monkeypatch.setattr(Evidence, "list_states", lambda *arguments: [*list_states(*arguments), claim])
    for call in recording.list_records(type="monitored_call"):
        call["sync"].update(tip=recording.fetch_old_tip(), peers=[])
    assert "work_of_every_answering_node" in recording.check_promises().violations

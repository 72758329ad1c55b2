"""Records a short real run, then alters one record at a time and expects the matching violation."""

import copy
import os
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from superblock_verifier.consensus import Network

from superblock_audit.check import check_run
from superblock_audit.evidence import Report
from superblock_audit.honest_peers import measure_longest_wait
from superblock_audit.loopback import LoopbackRun, wait_until
from superblock_audit.records import Json, fetch_json, get_key
from superblock_audit.relayed_claims import add_relayed_traffic

UNKNOWN_HASH = "ab" * 32
HISTORY_HEIGHT = 200


class Recording:
    """A private copy of the run's records."""

    def __init__(self, run: LoopbackRun, records: list[Json]) -> None:
        self._run = run
        self.records = copy.deepcopy(records)

    def check_promises(self) -> Report:
        return check_run(self.records, self._run.network_path, self._run.history_url, clock_tolerance=0)

    def list_records(self, **fields: object) -> list[Json]:
        return [record for record in self.records if fields.items() <= record.items()]

    def list_verified_calls(self) -> list[Json]:
        return [call for call in self.list_records(type="call") if call["sync"].get("tip")]

    def find_returning_sync(self) -> Json:
        return next(call["sync"] for call in self.list_verified_calls() if call["sync"]["previous_tip"])

    def list_confirmed_calls(self) -> list[Json]:
        return [call for call in self.list_verified_calls() if (call["confirmation"] or {}).get("block")]

    def fetch_old_tip(self, height: int = 150) -> Json:
        block = fetch_json(f"{self._run.history_url}/v1/blocks/{height}")
        return {name: block[name] for name in ("hash", "height", "work")}


@pytest.fixture(scope="module")
def recorded_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[LoopbackRun, list[Json]]]:
    executable, directory = Path(os.environ["SUPERBLOCK_EXECUTABLE"]), tmp_path_factory.mktemp("audit") / "run"
    with ExitStack() as stack:
        run = LoopbackRun(executable, directory, stack, ["--nodes", "3", "--blocks", str(HISTORY_HEIGHT)], "2s")

        def has_evidence() -> bool:
            counts = check_run(run.read_records(), run.network_path, run.history_url, 0).check_counts
            calls = [record for record in run.read_records() if record.get("sync", {}).get("tip")]
            has_relays = sum(len(link["relay_datagrams"]) > 1 for call in calls for link in call["links"]) > 3
            return has_relays and min(counts["confirmation_not_hidden"], counts["reorg_reported"]) > 3

        with run.record_clients(wallet_count=10):
            wait_until(lambda: run.nodes[1].fetch_status()["tip"]["height"] > HISTORY_HEIGHT + 4, "mined blocks")
            run.nodes[1].send_signal(signal.SIGKILL)
            run.nodes[1].start_process()
            wait_until(has_evidence, "confirmed payments")
        yield run, run.collect_records()


def adopt_lighter_tip(recording: Recording) -> None:
    for call in recording.list_verified_calls():
        call["sync"].update(tip=recording.fetch_old_tip(), stable_tip=recording.fetch_old_tip(118))


def ignore_reachable_peers(recording: Recording) -> None:
    adopt_lighter_tip(recording)
    for call in recording.list_verified_calls():
        for peer in call["sync"]["peers"]:
            peer.update(outcome="silent", tip=None)


def overrule_claims(recording: Recording, supporter_count: int = 11, support_delay: float = 5) -> None:
    """Adds a call that reports an honest claimant as silent, and adopts the lighter tip of `supporter_count` peers."""
    call, old_tip = copy.deepcopy(recording.list_verified_calls()[0]), recording.fetch_old_tip()
    claimant = next(peer for peer in call["sync"]["peers"] if peer["tip"]) | {"outcome": "silent"}
    supporters = [f"supporter-{index}" for index in range(supporter_count)]
    call["end"] = call["start"] + support_delay
    packets = [(call[name], event, 1, 0) for name in ("start", "end") for event in ("request", "reply")]
    links = [
        {"node": node, "is_intact": False, "is_cut": True, "packets": packets}
        for node in [get_key(claimant["peer"]), *supporters]
    ]
    call.update(recorder="planted", wallet="planted", links=links, transaction_id=None, confirmation=None)
    peers = [claimant, *({"peer": node, "outcome": "agreed", "tip": old_tip} for node in supporters)]
    call["sync"].update(tip=old_tip, stable_tip=recording.fetch_old_tip(118), previous_tip=None, peers=peers)
    probe = {"type": "probe", "recorder": "planted", "start": call["start"], "end": call["end"], "ready": True}
    recording.records += [call | {"exit_status": 0}, *(probe | {"node": node, "tip": old_tip} for node in supporters)]


def overrule_with_early_support(recording: Recording) -> None:
    overrule_claims(recording, supporter_count=12, support_delay=4)


def overrule_with_sibling_support(recording: Recording) -> None:
    overrule_claims(recording, supporter_count=12)
    recording.records[-1]["tip"] = recording.fetch_old_tip() | {"hash": UNKNOWN_HASH}


def move_stable_tip(recording: Recording, depth: int) -> None:
    """Changes the first sync of a new wallet."""
    sync = next(call["sync"] for call in recording.list_verified_calls() if not call["sync"]["previous_tip"])
    sync["stable_tip"] = recording.fetch_old_tip(sync["tip"]["height"] - depth)


def add_damage(recording: Recording, first_height: int, end_height: int) -> Json:
    """Damages a segment during the last start of a node, and returns that start."""
    start = recording.list_records(message="started")[-1]
    marker = {"type": "event", "node": start["node"], "first_height": first_height, "end_height": end_height}
    recording.records.append(marker | {"message": "damage", "time": start["time"]})
    recording.records.append(marker | {"message": "repaired", "time": start["time"] + 2})
    return start


def restart_at_genesis(recording: Recording, end_height: int) -> None:
    start = add_damage(recording, 1, end_height)
    start.update(recording.fetch_old_tip(0))


def log_corruption(recording: Recording, delay: float) -> None:
    start = add_damage(recording, 1, 100)
    error = {"type": "error", "node": start["node"], "time": start["time"] + delay, "line": "history is corrupt"}
    recording.records.append(error)


def forget_stored_chain(recording: Recording) -> None:
    call = copy.deepcopy(recording.list_verified_calls()[-1])
    call["start"] += 3600
    call["sync"]["tip"] = recording.fetch_old_tip()
    recording.records.append(call)


def adopt_forged_tip(recording: Recording) -> None:
    forged_tip = {"hash": UNKNOWN_HASH, "height": 999, "work": "9999999"}
    recording.find_returning_sync().update(tip=forged_tip, stable_tip=forged_tip)


def blame_honest_peer(recording: Recording) -> None:
    recording.find_returning_sync()["peers"][0]["outcome"] = "wrong_reply"


def omit_reorg_notice(recording: Recording) -> None:
    recording.find_returning_sync()["previous_tip"]["hash"] = UNKNOWN_HASH


def exceed_header_budget(recording: Recording) -> None:
    recording.find_returning_sync()["header_count"] = 1000


def omit_given_peer(recording: Recording) -> None:
    links = recording.list_verified_calls()[0]["links"]
    for link in links:
        link.update(packets=link["packets"][:1], relay_datagrams=[])
    links[0]["packets"].clear()


def decide_before_any_reply(recording: Recording) -> None:
    ignore_reachable_peers(recording)
    recording.records = [record for record in recording.records if record["type"] != "probe"]
    for call in recording.list_verified_calls():
        for link in call["links"]:
            del link["packets"][1:], link["relay_datagrams"][1:]


def deny_payment_without_tip(recording: Recording) -> None:
    call = recording.list_confirmed_calls()[0]
    call["confirmation"].update(block=None, payment_status="not_found")
    call["sync"]["tip"] = None


def forge_confirmation(recording: Recording) -> None:
    recording.list_confirmed_calls()[0]["transaction_id"] = UNKNOWN_HASH


def miscount_confirmations(recording: Recording) -> None:
    recording.list_confirmed_calls()[0]["confirmation"]["confirmation_count"] += 1


def hide_confirmations(recording: Recording) -> None:
    for call in recording.list_confirmed_calls():
        call["confirmation"]["block"], call["exit_status"] = None, 3


def serve_before_flush(recording: Recording) -> None:
    for event in recording.list_records(type="event"):
        event["time"] += 3600


def lose_saved_blocks(recording: Recording) -> None:
    recording.list_records(message="started")[-1].update(recording.fetch_old_tip(HISTORY_HEIGHT))


def vouch_before_catch_up(recording: Recording) -> None:
    start = recording.list_records(message="started")[-1]
    start.update(recording.fetch_old_tip(), is_ready=True)


def vouch_while_syncing(recording: Recording) -> None:
    for event in recording.list_records(type="event"):
        event["is_ready"] = False


def corrupt_proof(recording: Recording) -> None:
    file = recording.list_records(type="proof_file")[0]
    data = bytearray.fromhex(file["data"])
    data[len(data) // 2 : len(data) // 2 + 64] = bytes(64)
    file["data"] = data.hex()


def remove_mined_blocks(recording: Recording) -> None:
    recording.records = [record for record in recording.records if record.get("message") != "block_mined"]


def corrupt_interlink(recording: Recording) -> None:
    recording.list_records(type="disk")[0]["blocks"][-1]["interlink"].pop()


def omit_disk(recording: Recording) -> None:
    recording.records.remove(recording.list_records(type="disk")[0])


def test_unaltered_run_has_no_violation(recorded_run: tuple[LoopbackRun, list[Json]]) -> None:
    assert not Recording(*recorded_run).check_promises().violations


def test_twelve_supporters_overrule_an_unreachable_claimant(recorded_run: tuple[LoopbackRun, list[Json]]) -> None:
    recording = Recording(*recorded_run)
    overrule_claims(recording, supporter_count=12)
    assert not recording.check_promises().violations


def test_relayed_claim_arrives_only_if_it_is_signed_for_its_request(
    recorded_run: tuple[LoopbackRun, list[Json]],
) -> None:
    genesis_hash = Network.read_file(recorded_run[0].network_path).genesis_hash
    calls = Recording(*recorded_run).list_verified_calls()

    def count_relayed_tips() -> int:
        return sum(
            len(link["relayed_tips"]) for call in calls for link in add_relayed_traffic(genesis_hash, call)["links"]
        )

    assert count_relayed_tips() > 0
    for datagram in (datagram for call in calls for link in call["links"] for datagram in link["relay_datagrams"]):
        if datagram[1].startswith("14"):
            datagram[1] = datagram[1][:34] + "00" * 16 + datagram[1][66:]
    assert count_relayed_tips() == 0


def test_damage_excuses_its_error_and_a_lost_tip(recorded_run: tuple[LoopbackRun, list[Json]]) -> None:
    for add_fault in (partial(log_corruption, delay=1), partial(restart_at_genesis, end_height=10_000)):
        recording = Recording(*recorded_run)
        add_fault(recording)
        assert not recording.check_promises().violations


def test_stable_tip_may_be_deeper_below_the_reference_difficulty(
    recorded_run: tuple[LoopbackRun, list[Json]], tmp_path: Path
) -> None:
    run, recording, network_path = recorded_run[0], Recording(*recorded_run), tmp_path / "network.toml"
    network_path.write_text(
        run.network_path.read_text().replace('reference_difficulty = "', 'reference_difficulty = "99')
    )
    move_stable_tip(recording, depth=40)
    assert not check_run(recording.records, network_path, run.history_url, clock_tolerance=0).violations


@pytest.mark.parametrize(
    ("events", "expected_wait"),
    [
        ([(0, "request", 1), (1, "reply", 1), (6, "reply", 1)], 6),
        ([(0, "request", 1), (1, "reply", 1), (4, "request", 1), (6, "reply", 1)], 2),
        ([(0, "request", 1), (1, "reply", 0)], 10),
        ([(0, "request", 1), (3, "close", 1), (6, "reply", 1)], 3),
        ([(0, "request", 0)], 0),
    ],
)
def test_wait_lasts_until_the_last_byte_on_its_stream(events: list[tuple[int, str, int]], expected_wait: int) -> None:
    assert measure_longest_wait([(time, event, 1, channel) for time, event, channel in events], 10) == expected_wait


@pytest.mark.parametrize(
    ("plant_fault", "promise"),
    [
        (adopt_lighter_tip, "work_of_answering_peer"),
        (forget_stored_chain, "wallet_work_rises"),
        (ignore_reachable_peers, "work_of_reachable_peer"),
        (ignore_reachable_peers, "work_of_answering_peer"),
        (overrule_claims, "work_of_answering_peer"),
        (overrule_with_early_support, "work_of_answering_peer"),
        (overrule_with_sibling_support, "work_of_answering_peer"),
        (partial(move_stable_tip, depth=31), "stable_tip_is_k_deep"),
        (partial(move_stable_tip, depth=40), "stable_tip_is_k_deep"),
        (partial(restart_at_genesis, end_height=100), "saved_blocks_survive"),
        (partial(log_corruption, delay=-1), "node_recovers_unaided"),
        (partial(log_corruption, delay=3), "node_recovers_unaided"),
        (adopt_forged_tip, "unverifiable_tip_refused"),
        (adopt_forged_tip, "within_k_blocks"),
        (blame_honest_peer, "honest_peer_not_blamed"),
        (omit_reorg_notice, "reorg_reported"),
        (exceed_header_budget, "header_budget"),
        (omit_given_peer, "eight_peers_are_asked"),
        (decide_before_any_reply, "work_of_reachable_peer"),
        (deny_payment_without_tip, "payment_status"),
        (forge_confirmation, "confirmation_is_real"),
        (miscount_confirmations, "confirmation_is_real"),
        (hide_confirmations, "confirmation_not_hidden"),
        (serve_before_flush, "served_tip_is_saved"),
        (lose_saved_blocks, "saved_blocks_survive"),
        (vouch_before_catch_up, "catches_up_before_ready"),
        (vouch_while_syncing, "vouches_only_when_ready"),
        (corrupt_proof, "proof_verifies"),
        (remove_mined_blocks, "proof_is_one_chain"),
        (corrupt_interlink, "disk_interlinks"),
        (omit_disk, "disk_is_valid"),
    ],
)
def test_planted_fault_is_reported(
    recorded_run: tuple[LoopbackRun, list[Json]], plant_fault: Callable[[Recording], None], promise: str
) -> None:
    recording = Recording(*recorded_run)
    plant_fault(recording)
    assert promise in recording.check_promises().violations

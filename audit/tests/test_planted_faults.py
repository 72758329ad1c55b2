"""Records a short real run, then alters one record at a time and expects the matching violation."""

import copy
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest
from recording import HISTORY_HEIGHT, UNKNOWN_HASH, Recording
from superblock_verifier.consensus import Network

from superblock_audit.check import check_run
from superblock_audit.loopback import LoopbackRun
from superblock_audit.records import Json, get_key
from superblock_audit.relayed_claims import add_relayed_traffic


def adopt_lighter_tip(recording: Recording) -> None:
    for call in recording.list_verified_calls():
        call["sync"].update(tip=recording.fetch_old_tip(), stable_tip=recording.fetch_old_tip(118))


def ignore_reachable_peers(recording: Recording) -> None:
    adopt_lighter_tip(recording)
    for call in recording.list_verified_calls():
        for peer in call["sync"]["peers"]:
            peer.update(outcome="silent", tip=None)


def ignore_hello_replies(recording: Recording) -> None:
    """No honest node is asked for its claim or is reported, so each has answered only as an entry."""
    adopt_lighter_tip(recording)
    for call in recording.list_verified_calls():
        call["sync"]["peers"] = []
        for link in call["links"]:
            link.update(packets=[], relay_datagrams=[], claim_datagrams=[], is_intact=False)


def overrule_claims(recording: Recording, supporter_count: int = 11) -> None:
    """Adds a call that reports an honest claimant as silent, and adopts the lighter tip of `supporter_count` peers."""
    call, old_tip = copy.deepcopy(recording.list_verified_calls()[0]), recording.fetch_old_tip()
    claimant = next(peer for peer in call["sync"]["peers"] if peer["tip"]) | {"outcome": "silent"}
    supporters = [f"supporter-{index}" for index in range(supporter_count)]
    call["end"] = call["start"] + 5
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
    sync = recording.find_returning_sync()
    sync["previous_tip"]["hash"], sync["reorg"] = UNKNOWN_HASH, None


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
    """The payload of a block is unknown if it was orphaned before the recorder fetched it."""
    hashes = {block["hash"] for block in recording.list_records(type="block")}
    calls = (call for call in recording.list_confirmed_calls() if call["confirmation"]["block"]["hash"] in hashes)
    next(calls)["transaction_id"] = UNKNOWN_HASH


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


def update_records(recording: Recording, selector: Json, **fields: object) -> None:
    for record in recording.list_records(**selector):
        record.update(fields)


def update_syncs(recording: Recording, **fields: object) -> None:
    for call in recording.list_verified_calls():
        call["sync"].update(fields)


def shorten_windows(recording: Recording, events: list[tuple[float, str, int]]) -> None:
    """Each node is reported as silent after `events`, whose times are seconds before the end of the call."""
    for call in recording.list_verified_calls():
        packets = [(call["end"] - seconds, event, 1, channel) for seconds, event, channel in events]
        for link in call["links"]:
            link.update(packets=packets, relay_datagrams=[], claim_datagrams=[], is_intact=False)
        for peer in call["sync"]["peers"]:
            peer.update(outcome="silent", tip=None)


def decide_after_one_reset(recording: Recording) -> None:
    adopt_lighter_tip(recording)
    shorten_windows(recording, [(0.2, "request", 1), (0.1, "failure", 1)])


def understate_duration(recording: Recording) -> None:
    recording.list_verified_calls()[0]["end"] += 47


def claim_unsaved_tip(recording: Recording) -> None:
    """Alters a datagram, and not the client's report of it."""
    links = (link for call in recording.list_verified_calls() for link in call["links"])
    next(datagram for link in links for datagram in link["claim_datagrams"])[1] = "01" * 202


def misreport_sends(recording: Recording) -> None:
    for send in recording.list_records(type="send"):
        send["result"]["payment_status"], send["is_killed"] = "not_sent", False


def move_confirmed_sends(recording: Recording) -> None:
    for send in (send for call in recording.list_verified_calls() for send in call["stored_sends"] if send["block"]):
        send["block"]["hash"] = UNKNOWN_HASH


def repeat_transaction(recording: Recording) -> None:
    recording.list_records(type="disk")[0]["blocks"][-1]["transactions"] += 2 * [UNKNOWN_HASH]


def leave_disk_behind(recording: Recording) -> None:
    recording.list_records(type="disk")[0]["verification"]["tip"] = recording.fetch_old_tip()


def save_lighter_tip(recording: Recording) -> None:
    recording.list_records(message="tip_changed")[-1].update(recording.fetch_old_tip())


UNKNOWN_BLOCK = {"hash": UNKNOWN_HASH, "height": 1, "work": "1"}
PLANTED_FAULTS = [
    (adopt_lighter_tip, "work_of_answering_peer"),
    (forget_stored_chain, "wallet_work_rises"),
    (ignore_reachable_peers, "work_of_reachable_peer"),
    (ignore_reachable_peers, "work_of_answering_peer"),
    (ignore_hello_replies, "work_of_every_answering_node"),
    (overrule_claims, "work_of_answering_peer"),
    (partial(overrule_claims, supporter_count=12), "work_of_answering_peer"),
    (partial(overrule_claims, supporter_count=31), "work_of_answering_peer"),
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
    (decide_after_one_reset, "work_of_reachable_peer"),
    (partial(shorten_windows, events=[(9, "request", 0)]), "silent_peer_had_its_window"),
    (partial(shorten_windows, events=[(3.5, "request", 1)]), "silent_peer_had_its_window"),
    (partial(shorten_windows, events=[(9, "request", 1), (8, "failure", 1)]), "silent_peer_had_its_window"),
    (understate_duration, "deadline"),
    (claim_unsaved_tip, "served_tip_is_saved"),
    (misreport_sends, "not_sent_never_left"),
    (move_confirmed_sends, "confirmed_send_is_real"),
    (move_confirmed_sends, "orphaned_send_is_reported"),
    (repeat_transaction, "transaction_is_mined_once"),
    (leave_disk_behind, "nodes_converge"),
    (save_lighter_tip, "node_work_rises"),
    (remove_mined_blocks, "saved_tip_is_valid"),
    (vouch_before_catch_up, "starts_not_ready"),
    (partial(update_syncs, tip=UNKNOWN_BLOCK), "minimum_work"),
    (partial(update_syncs, reason="deadline"), "tip_or_refusal"),
    (partial(update_syncs, state_recovery="corrupt"), "state_file_intact"),
    (partial(update_syncs, previous_tip=None), "previous_tip_is_last_result"),
    (partial(update_syncs, reorg={"common_block": UNKNOWN_BLOCK}), "reorg_common_block"),
    (partial(update_records, selector={"type": "call"}, exit_status=1), "no_client_error"),
    (partial(update_records, selector={"type": "call"}, stored_sends=[]), "send_is_stored"),
    (partial(update_records, selector={"type": "payment"}, id=UNKNOWN_HASH), "transaction_id"),
    (partial(update_records, selector={"type": "block"}, transactions=[UNKNOWN_HASH]), "block_payload"),
    (
        partial(update_records, selector={"type": "metrics"}, superblock_proof_builds_total=10**6),
        "one_proof_build_per_tip",
    ),
    (partial(update_records, selector={"message": "block_mined"}, work="1"), "mined_block_is_valid"),
    (partial(update_records, selector={"message": "tip_changed"}, fork_height=0), "logged_fork_height"),
]


@pytest.mark.parametrize(("plant_fault", "promise"), PLANTED_FAULTS)
def test_planted_fault_is_reported(
    recorded_run: tuple[LoopbackRun, list[Json]], plant_fault: Callable[[Recording], None], promise: str
) -> None:
    recording = Recording(*recorded_run)
    plant_fault(recording)
    assert promise in recording.check_promises().violations


def test_each_promise_has_a_planted_fault(recorded_run: tuple[LoopbackRun, list[Json]]) -> None:
    """A valid proof of 1,000 headers cannot be made from the recorded chain."""
    promises = Recording(*recorded_run).check_promises().check_counts.keys()
    assert promises - {promise for _, promise in PLANTED_FAULTS} == {"proof_size"}

"""The promises about a wallet's syncs."""

from collections import defaultdict

from .answers import check_answering_nodes
from .block_tree import Block
from .evidence import Evidence, Report
from .honest_peers import check_honest_peers, list_contacts
from .node_checks import check_served_tip, list_proof_headers
from .records import Json, get_key
from .relayed_claims import list_delivered_tips

DEADLINE_MILLISECONDS = 45_000
SCHEDULING_ALLOWANCE_MILLISECONDS = 1_000
CLOSE_RACE_RATIO = 0.8
VALID_STRATEGIES = {"private-fork", "superblock-fork", "suppression", "close-race", "stale"}


def check_clients(evidence: Evidence, report: Report, settings: Json) -> None:
    """`settings` are those of the network file."""
    minimum_work = int(settings["minimum_work"])
    references: dict[str, float] = defaultdict(lambda: float(settings.get("reference_difficulty", "inf")))
    wallets: dict[str, list[Json]] = defaultdict(list)
    for call in sorted(evidence.records["call"], key=lambda call: call["start"]):
        wallets[call["wallet"]].append(call)
        if call["is_killed"]:
            report.counts["calls killed"] += 1
        elif check_result(report, call):
            check_claims(evidence, report, call)
            if call["sync"]["tip"]:
                # A wallet's reference rises to no more than the difficulty of a tip that it has stored.
                stored_difficulty = compute_difficulty(evidence, call["sync"]["previous_tip"])
                references[call["wallet"]] = max(references[call["wallet"]], stored_difficulty)
                report.check_promise("minimum_work", int(call["sync"]["tip"]["work"]) >= minimum_work, call)
                check_adoption(evidence, report, call, references[call["wallet"]])
    for calls in wallets.values():
        check_wallet(evidence, report, calls)


def compute_difficulty(evidence: Evidence, tip: Json | None) -> float:
    """Returns 0 without `tip`, and infinity for a hostile one."""
    if tip and (block := evidence.tree.find_block(tip)):
        return block.work - evidence.tree.get_ancestor(block, max(block.height - 1, 0)).work
    return float("inf") if tip else 0


def check_result(report: Report, call: Json) -> bool:
    """Returns whether the call has a result."""
    sync = call["sync"]
    is_success = call["confirmation"].get("block") if call["transaction_id"] else sync.get("tip")
    if not report.check_promise("no_client_error", call["exit_status"] == (0 if is_success else 3), call):
        return False
    is_verified = sync["status"] == "verified"
    is_consistent = is_verified == bool(sync["tip"]) == bool(sync["stable_tip"]) != bool(sync["reason"])
    report.check_promise("tip_or_refusal", is_consistent, call)
    report.check_promise("header_budget", sync["header_count"] < 1000, call)
    milliseconds = max(sync["elapsed_ms"], round(1000 * (call["end"] - call["start"])))
    report.check_promise("deadline", milliseconds <= DEADLINE_MILLISECONDS + SCHEDULING_ALLOWANCE_MILLISECONDS, call)
    report.check_promise("state_file_intact", not sync["state_recovery"] and not sync["save_error"], call)
    report.counts[f"syncs, {call['kind']}: {sync['reason'] or 'verified'}"] += 1
    report.counts[f"syncs of {call['origin']} wallets"] += 1
    report.update_maximum("headers of a sync", sync["header_count"])
    report.update_maximum("milliseconds of a call", milliseconds)
    return True


def has_valid_chain(peer: Json) -> bool:
    """Returns whether a hostile peer's committed work is real, according to docs/adversaries.md."""
    return peer["strategy"] in VALID_STRATEGIES or (peer["strategy"] == "easy-fork" and "Gradual" in peer["variant"])


def list_honest_peers(evidence: Evidence, call: Json) -> dict[str, Json]:
    peers = {get_key(peer["peer"]): peer for peer in call["sync"]["peers"]}
    return {node: peer for node, peer in peers.items() if node in evidence.honest_nodes}


def check_claims(evidence: Evidence, report: Report, call: Json) -> None:
    for node, peer in list_honest_peers(evidence, call).items():
        report.check_promise("honest_peer_not_blamed", peer["outcome"] != "wrong_reply", call)
        if peer["tip"]:
            is_ready = peer["outcome"] in ("agreed", "behind", "lighter")
            check_served_tip(evidence, report, node, peer["tip"], call, is_ready)
    for link in call["links"]:
        for time, tip in list_delivered_tips(link) if link["node"] in evidence.honest_nodes else []:
            check_served_tip(evidence, report, link["node"], tip, call | {"end": time}, tip["is_ready"])


def check_adoption(evidence: Evidence, report: Report, call: Json, highest_reference: float) -> None:
    sync, tree = call["sync"], evidence.tree
    peers = list_honest_peers(evidence, call)
    tip = tree.find_block(sync["tip"])
    real_work = int(sync["tip"]["work"])
    if tip is None:
        claimants = [evidence.peers[get_key(peer["peer"])] for peer in sync["peers"] if peer["tip"] == sync["tip"]]
        strategies = ", ".join(sorted({str(peer["strategy"]) for peer in claimants}))
        report.counts[f"hostile tips adopted, {call['kind']}: {strategies}"] += 1
        is_valid = any(map(has_valid_chain, claimants))
        if data := evidence.adopted_proofs.get(sync["tip"]["hash"]):
            headers = list_proof_headers(evidence.network, data)
            is_proven = isinstance(headers, list) and headers[-1]["hash"] == sync["tip"]["hash"]
        else:
            is_proven = is_valid
        report.check_promise("unverifiable_tip_refused", is_proven, call)
        real_work = real_work if is_valid else 0
    else:
        k, stable_tip = evidence.network.k, tree.find_block(sync["stable_tip"])
        suffix_parent = tree.get_ancestor(tip, max(tip.height - k, 0))
        # Blocks with less than half of the reference difficulty count as less than one confirmation each.
        may_be_deeper = 2 * (tip.work - suffix_parent.work) < k * highest_reference
        is_stable = stable_tip == suffix_parent or (may_be_deeper and tree.contains_block(suffix_parent, stable_tip))
        report.check_promise("stable_tip_is_k_deep", is_stable, call)
    check_honest_peers(evidence, report, call, real_work)
    check_answering_nodes(evidence, report, call, real_work)
    for node, contact in list_contacts(evidence, call).items():
        peer = peers.get(node, {})
        claims = filter(None, map(tree.find_block, filter(None, [peer.get("tip"), *contact.delivered_tips])))
        peer_tip = max(claims, key=lambda block: block.work, default=None)
        ready_hashes = {claim["hash"] for claim in contact.delivered_tips if claim["is_ready"] and contact.is_in_time}
        is_accepted = peer.get("outcome") in ("agreed", "ahead", "behind", "lighter")
        if peer_tip and (peer_tip.hash in ready_hashes or is_accepted):
            check_distance(evidence, report, call, tip, peer_tip)


def check_distance(evidence: Evidence, report: Report, call: Json, tip: Block | None, peer_tip: Block) -> None:
    """The block k deep is on the peer's chain, unless that chain was outmined by more than the close-race margin."""
    tree = evidence.tree
    stable_tip = tree.find_block(call["sync"]["stable_tip"])
    suffix_parent = tree.get_ancestor(tip, max(tip.height - evidence.network.k, 0)) if tip else stable_tip
    is_kept = tree.contains_block(peer_tip, suffix_parent)
    if not is_kept and tip:
        fork_point = tree.find_fork_point(tip, peer_tip)
        is_kept = peer_tip.work - fork_point.work <= CLOSE_RACE_RATIO * (tip.work - fork_point.work)
        report.counts[f"honest peers more than k {'behind' if fork_point == peer_tip else 'outmined'}"] += 1
    report.check_promise("within_k_blocks", is_kept, call)


def check_wallet(evidence: Evidence, report: Report, calls: list[Json]) -> None:
    """Checks the calls on one state file, in order. A killed call may or may not have stored a tip."""
    tree, returned_tip, was_killed = evidence.tree, None, False
    for call in calls:
        sync = call["sync"]
        was_killed = was_killed or call["is_killed"]
        if not sync.get("tip"):
            continue
        if returned_tip:
            is_kept = sync["previous_tip"] if was_killed else sync["previous_tip"] == returned_tip
            report.check_promise("previous_tip_is_last_result", is_kept, call)
            if tree.find_block(returned_tip):
                report.check_promise("wallet_work_rises", int(sync["tip"]["work"]) >= int(returned_tip["work"]), call)
        returned_tip, was_killed = sync["tip"], False
        tip, previous_tip = tree.find_block(sync["tip"]), sync["previous_tip"] and tree.find_block(sync["previous_tip"])
        if tip and sync["previous_tip"]:
            is_orphaned = not tree.contains_block(tip, previous_tip)
            report.check_promise("reorg_reported", is_orphaned == bool(sync["reorg"]), call)
            if sync["reorg"] and previous_tip:
                common_block = tree.find_block(sync["reorg"]["common_block"])
                is_common = tree.contains_block(tip, common_block) and tree.contains_block(previous_tip, common_block)
                report.check_promise("reorg_common_block", is_common, call)
                depth = previous_tip.height - tree.find_fork_point(tip, previous_tip).height
                report.update_maximum("depth of a wallet's reorg", depth)
                report.counts["wallet reorgs deeper than k"] += depth > evidence.network.k

"""The promises to a wallet."""

from collections import defaultdict

from superblock_verifier.consensus import compute_hash

from .block_tree import Block, compute_payload_root
from .evidence import Evidence, Report
from .node_checks import check_served_tip, list_proof_headers
from .records import Json, encode_payment, get_key

DEADLINE_MILLISECONDS = 45_000
SCHEDULING_ALLOWANCE_MILLISECONDS = 1_000
CLOSE_RACE_RATIO = 0.8
MINIMUM_SUPPORTER_COUNT = 12
# A given peer that answers the probes for this long after the start of a call has delivered its claim.
CLAIM_SECONDS = 2.0
VALID_STRATEGIES = {"private-fork", "superblock-fork", "suppression", "close-race", "stale"}


def check_clients(evidence: Evidence, report: Report, minimum_work: int) -> None:
    wallets: dict[str, list[Json]] = defaultdict(list)
    for call in sorted(evidence.records["call"], key=lambda call: call["start"]):
        wallets[call["wallet"]].append(call)
        if call["is_killed"]:
            report.counts["calls killed"] += 1
        elif check_result(report, call):
            check_claims(evidence, report, call)
            if call["sync"]["tip"]:
                report.check_promise("minimum_work", int(call["sync"]["tip"]["work"]) >= minimum_work, call)
                check_adoption(evidence, report, call)
    for calls in wallets.values():
        check_wallet(evidence, report, calls)
    check_payments(evidence, report)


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
    report.check_promise(
        "deadline", sync["elapsed_ms"] <= DEADLINE_MILLISECONDS + SCHEDULING_ALLOWANCE_MILLISECONDS, call
    )
    report.check_promise("state_file_intact", not sync["state_recovery"] and not sync["save_error"], call)
    report.counts[f"syncs, {call['kind']}: {sync['reason'] or 'verified'}"] += 1
    report.counts[f"syncs of {call['origin']} wallets"] += 1
    report.update_maximum("headers of a sync", sync["header_count"])
    report.update_maximum("milliseconds of a sync", sync["elapsed_ms"])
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


def check_adoption(evidence: Evidence, report: Report, call: Json) -> None:
    """Compares the tip with the honest peers that answered, and with those that the probes show were reachable."""
    sync, tree = call["sync"], evidence.tree
    peers = list_honest_peers(evidence, call)
    if call["given_peers"]:
        reported_nodes = {get_key(peer["peer"]) for peer in sync["peers"]}
        report.check_promise("given_peers_are_asked", set(call["given_peers"]) <= reported_nodes, call)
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
        stable_tip = tree.get_ancestor(tip, max(tip.height - evidence.network.k, 0))
        report.check_promise("stable_tip_is_k_deep", tree.find_block(sync["stable_tip"]) == stable_tip, call)
    for node in list_asked_nodes(call) & evidence.honest_nodes:
        check_honest_peer(evidence, report, call, node, real_work)
    for peer in peers.values():
        if peer["outcome"] in ("agreed", "ahead", "behind", "lighter") and (peer_tip := tree.find_block(peer["tip"])):
            check_distance(evidence, report, call, tip, peer_tip)


def list_asked_nodes(call: Json) -> set[str]:
    """The client's report can add to the peers that the recorder gave it, but removes none."""
    return set(call["given_peers"]) | {get_key(peer["peer"]) for peer in call["sync"]["peers"]}


def check_honest_peer(evidence: Evidence, report: Report, call: Json, node: str, real_work: int) -> None:
    """Checks both promises. The probes decide whether `node` was reachable; its reported outcome is not read."""
    tree = evidence.tree
    tip = tree.find_block(call["sync"]["tip"])

    def has_work_of(peer_tip: Json) -> bool:
        block = tree.find_block(peer_tip)
        is_near = block and peer_tip["height"] - call["sync"]["tip"]["height"] <= evidence.network.k
        return real_work >= int(peer_tip["work"]) or bool(block and is_near and tree.contains_block(block, tip))

    if probed_tip := evidence.find_reachable_tip(node, call):
        example = {"node": node, "tip": probed_tip, **call}
        report.check_promise("work_of_reachable_peer", has_work_of(probed_tip), example)
    claim = list_honest_peers(evidence, call).get(node, {}).get("tip")
    if not claim and node in call["given_peers"]:
        claim = evidence.find_reachable_tip(node, call | {"end": min(call["end"], call["start"] + CLAIM_SECONDS)})
    if claim:
        is_kept = has_work_of(claim) or is_supported(evidence, call)
        report.check_promise("work_of_answering_peer", is_kept, {"node": node, "tip": claim, **call})


def is_supported(evidence: Evidence, call: Json) -> bool:
    """Returns whether the probes show enough ready peers near the adopted tip to overrule a heavier claim."""
    sync, tree = call["sync"], evidence.tree
    stable_tip = tree.find_block(sync["stable_tip"])

    def is_supporting(probe: Json) -> bool:
        block = tree.find_block(probe["tip"])
        is_near = abs(probe["tip"]["height"] - sync["tip"]["height"]) <= evidence.network.k
        return probe["ready"] and is_near and (block is None or tree.contains_block(block, stable_tip))

    refuted_nodes = {get_key(peer["peer"]) for peer in sync["peers"] if peer["outcome"] == "wrong_reply"}
    supporter_count = sample_size = 0
    for node in list_asked_nodes(call) - (refuted_nodes - evidence.honest_nodes):
        probes = [probe for probe in evidence.list_probes(node, call) if probe["tip"]]
        is_supporter = any(map(is_supporting, probes))
        has_left = any(not probe["ready"] or int(probe["tip"]["work"]) <= int(sync["tip"]["work"]) for probe in probes)
        supporter_count += is_supporter
        sample_size += is_supporter or not has_left
    return supporter_count >= MINIMUM_SUPPORTER_COUNT and 5 * supporter_count >= 3 * sample_size


def check_distance(evidence: Evidence, report: Report, call: Json, tip: Block | None, peer_tip: Block) -> None:
    """The stable tip is on the peer's chain, unless that chain was outmined by more than the close-race margin."""
    tree = evidence.tree
    stable_tip = tree.find_block(call["sync"]["stable_tip"])
    is_kept = tree.contains_block(peer_tip, stable_tip)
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


def check_payments(evidence: Evidence, report: Report) -> None:
    tree = evidence.tree
    for payment in evidence.records["payment"]:
        report.check_promise(
            "transaction_id", payment["id"] == compute_hash(5, encode_payment(payment["body"])).hex(), payment
        )
    payloads: dict[Block, list[str]] = {}
    for record in evidence.records["block"] + [block for disk in evidence.records["disk"] for block in disk["blocks"]]:
        block = tree.find_block(record)
        if block and block not in payloads:
            payloads[block] = record["transactions"]
            if block.payload_root:
                report.check_promise(
                    "block_payload", compute_payload_root(payloads[block]) == block.payload_root, record
                )
    containing_blocks: dict[str, list[Block]] = defaultdict(list)
    for block, transaction_ids in payloads.items():
        for transaction_id in transaction_ids:
            containing_blocks[transaction_id].append(block)

    for call in evidence.records["call"]:
        if not call["confirmation"] or not call["sync"]:
            continue
        result, blocks = call["confirmation"], containing_blocks[call["transaction_id"]]
        tip = call["sync"]["tip"] and tree.find_block(call["sync"]["tip"])
        if result["block"]:
            block = tree.find_block(result["block"])
            is_on_chain = tree.contains_block(tip, block) if tip else call["sync"]["tip"] and block
            is_counted = is_on_chain and result["confirmation_count"] == (
                call["sync"]["tip"]["height"] - result["block"]["height"] + 1
            )
            report.check_promise(
                "confirmation_is_real", is_counted and (block in blocks or block not in payloads), call
            )
            report.counts["confirmations in a block whose payload was not recorded"] += block not in payloads
        if tip and any(tree.contains_block(tip, block) for block in blocks):
            peers = list_honest_peers(evidence, call).items()
            if any(peer["outcome"] == "agreed" and evidence.find_reachable_tip(node, call) for node, peer in peers):
                report.check_promise("confirmation_not_hidden", result["block"], call)
                report.counts["confirmations expected in the generated history"] += not blocks[0].payload_root
        elif tip and not result["block"]:
            report.counts[f"unconfirmed payments, {'only on another branch' if blocks else 'in no block'}"] += 1

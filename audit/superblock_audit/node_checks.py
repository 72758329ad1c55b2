"""The promises about what a node saves and serves."""

from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context

from superblock_verifier.consensus import InvalidProofError, Network
from superblock_verifier.proof import verify_file

from .evidence import Evidence, Report
from .records import Json


def check_nodes(evidence: Evidence, report: Report) -> None:
    for error in evidence.records["error"]:
        is_damaged = "time" in error and evidence.find_damage(error["node"], error["time"])
        report.check_promise("node_recovers_unaided", is_damaged and "history is corrupt" in error["line"], error)
    for event in evidence.mined_blocks:
        report.check_promise("mined_block_is_valid", evidence.tree.find_block(event), event)
    for node in evidence.honest_nodes:
        check_log(evidence, report, node)
    for probe in evidence.records["probe"]:
        if probe["tip"] and probe["node"] in evidence.honest_nodes:
            check_served_tip(evidence, report, probe["node"], probe["tip"], probe, probe["ready"])
    for metrics in evidence.records["metrics"]:
        # One build is for the recovered tip, and the two counters are not read atomically.
        excess = metrics["superblock_proof_builds_total"] - metrics["superblock_tip_changes_total"]
        report.check_promise("one_proof_build_per_tip", excess <= 2, metrics)
        for name in metrics:
            if name.startswith("superblock_datagrams_total"):
                report.update_maximum(name, metrics[name])
    check_proofs(evidence, report)
    check_disks(evidence, report)


def check_served_tip(evidence: Evidence, report: Report, node: str, tip: Json, request: Json, is_ready: bool) -> None:
    states = evidence.list_states(node, request["start"], request["end"])
    states = [state for state in states if state["hash"] == tip["hash"]]
    example = {"node": node, "served_tip": tip, **request}
    if report.check_promise("served_tip_is_saved", states and evidence.tree.find_block(tip), example) and is_ready:
        report.check_promise("vouches_only_when_ready", any(state["is_ready"] for state in states), example)


def check_log(evidence: Evidence, report: Report, node: str) -> None:
    """Replays one log. `disk_replaced` and the names of other faults are lines that the fault's injector appended."""
    tree = evidence.tree
    saved_tip, is_disk_replaced, start_time, catch_up_height = None, False, 0.0, None
    damage_time, tip_to_recover = None, None
    for event in evidence.events[node]:
        message = event["message"]
        if message in ("damage_reported", "repaired") and damage_time:
            report.update_maximum(f"seconds from damage until {message}", round(event["time"] - damage_time, 1))
        damage_time = {"damage": event["time"], "repaired": None}.get(message, damage_time)
        if "hash" not in event:
            report.counts[f"faults: {message}"] += 1
            is_disk_replaced = is_disk_replaced or message == "disk_replaced"
        if "hash" not in event or message == "block_mined":
            continue
        tip = tree.find_block(event)
        report.check_promise("saved_tip_is_valid", tip, event)
        if tip is None:
            continue
        if message == "started":
            report.check_promise("starts_not_ready", not event["is_ready"], event)
            damage = evidence.find_damage(node, event["time"]) if tip.height == 0 else None
            if damage and saved_tip and damage["first_height"] <= saved_tip.height < damage["end_height"]:
                # The tip's segment was destroyed, so the node must have that work again once it is ready.
                tip_to_recover = tip_to_recover or saved_tip
            elif saved_tip and not is_disk_replaced:
                # A commit that was flushed and not yet logged gives a heavier tip.
                report.check_promise("saved_blocks_survive", tip == saved_tip or tip.work > saved_tip.work, event)
                report.counts["recoveries of an unacknowledged commit"] += tip != saved_tip
            start_time, is_disk_replaced = event["time"], False
            states = [evidence.list_states(other, start_time, start_time) for other in evidence.honest_nodes - {node}]
            catch_up_height = min((state[0]["height"] for state in states if state), default=0)
        elif message == "tip_changed" and saved_tip:
            fork_height = tree.find_fork_point(tip, saved_tip).height
            report.check_promise("node_work_rises", tip.work > saved_tip.work, event)
            report.check_promise("logged_fork_height", event["fork_height"] == fork_height, event)
            report.counts["node reorgs"] += fork_height < saved_tip.height
            report.counts["node reorgs deeper than k"] += saved_tip.height - fork_height > evidence.network.k
            report.update_maximum("depth of a node's reorg", saved_tip.height - fork_height)
        if event["is_ready"] and tip_to_recover:
            report.check_promise("saved_blocks_survive", tip.work >= tip_to_recover.work, event)
            tip_to_recover = None
        if event["is_ready"] and catch_up_height is not None:
            report.check_promise("catches_up_before_ready", tip.height >= catch_up_height - evidence.network.k, event)
            report.update_maximum("seconds from a start to readiness", round(event["time"] - start_time, 1))
            catch_up_height = None
        saved_tip = tip


@cache
def list_proof_headers(network: Network, data: str) -> list[Json] | str:
    """Returns the references of a proof's headers, or the cause of its rejection."""
    try:
        proof = verify_file(network, bytes.fromhex(data))
    except InvalidProofError as error:
        return str(error)
    return [{"hash": entry.hash.hex(), "height": entry.header.height, "work": entry.header.work} for entry in proof]


def check_proofs(evidence: Evidence, report: Report) -> None:
    tree, tips = evidence.tree, {}
    files = {file["digest"]: file["data"] for file in evidence.records["proof_file"]}
    with ProcessPoolExecutor(min(8, len(files) // 100 + 1), get_context("spawn")) as pool:
        results = pool.map(partial(list_proof_headers, evidence.network), files.values())
        for digest, headers in zip(files, results, strict=True):
            report.check_promise("proof_verifies", isinstance(headers, list), {"digest": digest, "cause": headers})
            if isinstance(headers, list):
                tips[digest], tip = headers[-1], tree.find_block(headers[-1])
                is_one_chain = tip and all(tree.contains_block(tip, tree.find_block(header)) for header in headers)
                report.check_promise("proof_is_one_chain", is_one_chain, digest)
                report.check_promise("proof_size", len(headers) < 1000, digest)
                report.update_maximum("headers of a proof", len(headers))
    for proof in evidence.records["proof"]:
        if proof["digest"] in tips:
            report.counts["proofs downloaded"] += 1
            check_served_tip(evidence, report, proof["node"], tips[proof["digest"]], proof, is_ready=False)


def check_disks(evidence: Evidence, report: Report) -> None:
    """Each final directory is valid, holds the last saved tip, and has the most work that any node ever saved."""
    tree, network = evidence.tree, evidence.network
    disks = {disk["node"]: disk for disk in evidence.records["disk"]}
    highest_work = max(int(event["work"]) for events in evidence.tip_events.values() for event in events)
    for node in evidence.honest_nodes:
        verification = disks[node]["verification"] if node in disks else {}
        tip = tree.find_block(verification["tip"]) if verification.get("status") == "valid" else None
        is_saved_tip = tip and tip.hash == evidence.tip_events[node][-1]["hash"]
        report.check_promise("disk_is_valid", is_saved_tip, {"node": node, **verification})
        if tip is None:
            continue
        report.check_promise("nodes_converge", tip.work == highest_work, {"node": node, **verification})
        expected = None
        for block in disks[node]["blocks"]:
            interlink = [bytes.fromhex(entry["hash"]) for entry in block["interlink"]]
            is_linked = tree.contains_block(tip, tree.find_block(block)) and expected in (None, interlink)
            report.check_promise("disk_interlinks", is_linked, {"node": node, **block})
            expected = network.build_next_interlink(bytes.fromhex(block["hash"]), interlink)

"""The two promises about honest peers. The relays, probes and logs say who was reachable, never the client."""

from dataclasses import dataclass

from .evidence import Evidence, Report
from .records import Json, get_key

MINIMUM_SUPPORTER_COUNT = 12
# The time that a packet can wait for the relay or the wallet.
TOLERANCE_SECONDS = 0.25
WINDOW_SECONDS = 4 - TOLERANCE_SECONDS
ROUND_SECONDS = 5 - TOLERANCE_SECONDS
# Half of the shortest wait for a peer that the wallet remembers as absent.
PROMPT_SECONDS = 0.1


@dataclass(frozen=True)
class Contact:
    """What a relay saw of one asked node."""

    is_intact: bool
    """No fault was injected into the link."""
    has_answered_in_window: bool
    has_answered_before_decision: bool
    is_in_time: bool
    """The node exceeded no timeout. That includes one for which the wallet stopped waiting early."""
    longest_wait: float


def list_contacts(evidence: Evidence, call: Json) -> dict[str, Contact]:
    contacts = {}
    # The decision is no earlier than this. The duration of `confirm` includes the query that follows it.
    decision_time = call["start"] + (0 if call["transaction_id"] else call["sync"].get("elapsed_ms", 0) / 1000)
    for link in call["links"]:
        if not (packets := link["packets"]):
            continue
        answer_time = next((time for time, event, _ in packets if event == "reply"), call["end"])
        is_in_time, request_time = answer_time - packets[0][0] < WINDOW_SECONDS, None
        has_answered_in_window = is_in_time and answer_time < call["end"]
        longest_wait = 0.0
        for time, event, _ in [*packets, (call["end"], "end", 0)]:
            longest_wait = max(longest_wait, time - (request_time or time))
            is_in_time = is_in_time and event != "failure" and longest_wait < ROUND_SECONDS
            request_time = (request_time or time) if event == "request" else None
        # A node that is stopped or damaged in the middle of a reply can look timely to the relay.
        is_in_time = is_in_time and not link["is_cut"] and not evidence.is_impaired(link["node"], call)
        contacts[link["node"]] = Contact(
            link["is_intact"],
            has_answered_in_window,
            answer_time + TOLERANCE_SECONDS < decision_time,
            is_in_time,
            longest_wait,
        )
    return contacts


def update_absent_nodes(evidence: Evidence, call: Json, absent_nodes: set[str]) -> None:
    """Keeps the nodes that the wallet may remember, because they exceeded a timeout in a sync that it saved."""
    if call["is_killed"] or call["sync"].get("tip"):
        agreeing_nodes = {
            get_key(peer["peer"]) for peer in call["sync"].get("peers", []) if peer["outcome"] == "agreed"
        }
        for node, contact in list_contacts(evidence, call).items():
            if not contact.is_in_time:
                absent_nodes.add(node)
            elif node in agreeing_nodes:
                absent_nodes.discard(node)


def check_honest_peers(evidence: Evidence, report: Report, call: Json, real_work: int, absent_nodes: set[str]) -> None:
    tree, sync, contacts = evidence.tree, call["sync"], list_contacts(evidence, call)
    tip = tree.find_block(sync["tip"])
    claims = {get_key(peer["peer"]): peer["tip"] for peer in sync["peers"]}

    def has_work_of(peer_tip: Json) -> bool:
        block = tree.find_block(peer_tip)
        is_near = block and peer_tip["height"] - sync["tip"]["height"] <= evidence.network.k
        return real_work >= int(peer_tip["work"]) or bool(block and is_near and tree.contains_block(block, tip))

    report.check_promise("eight_peers_are_asked", len(contacts) >= min(8, len(call["links"])), call)
    for node in contacts.keys() & evidence.honest_nodes:
        contact, states = contacts[node], evidence.list_states(node, call["start"], call["end"])
        if not states:
            continue
        # The client's report can raise the node's work, but not lower it.
        is_kept = any(map(has_work_of, states)) and (not claims.get(node) or has_work_of(claims[node]))
        example = {"node": node, **call}
        is_probed = contact.is_intact and evidence.is_reachable(node, call) and not evidence.is_impaired(node, call)
        if node in absent_nodes and contact.is_in_time and contact.longest_wait < PROMPT_SECONDS:
            report.check_promise("work_of_recovered_peer", is_kept, example)
        elif (contact.is_in_time or is_probed) and node in absent_nodes:
            is_missed = not is_kept and evidence.is_reachable(node, call)
            report.counts["lighter tips while a slow honest peer was remembered as absent"] += is_missed
        elif contact.is_in_time or is_probed:
            report.check_promise("work_of_reachable_peer", is_kept, example)
        has_answered = contact.has_answered_in_window and node not in absent_nodes
        if has_answered or contact.has_answered_before_decision or claims.get(node):
            report.check_promise("work_of_answering_peer", is_kept or is_supported(evidence, call), example)
            report.counts["honest claims overruled"] += not is_kept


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
    for node in list_contacts(evidence, call).keys() - (refuted_nodes - evidence.honest_nodes):
        probes = [probe for probe in evidence.list_probes(node, call) if probe["tip"]]
        is_supporter = any(map(is_supporting, probes))
        has_left = any(not probe["ready"] or int(probe["tip"]["work"]) <= int(sync["tip"]["work"]) for probe in probes)
        supporter_count += is_supporter
        sample_size += is_supporter or not has_left
    return supporter_count >= MINIMUM_SUPPORTER_COUNT and 5 * supporter_count >= 3 * sample_size

"""The two promises about honest peers. The relays, probes and logs say who was reachable, never the client."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from .evidence import Evidence, Report
from .records import Json, get_key
from .relay import DATAGRAM_CHANNEL
from .relayed_claims import list_delivered_tips

# The time that a packet can wait for the relay or the wallet.
TOLERANCE_SECONDS = 0.25
CLAIM_SECONDS = 3.4 - TOLERANCE_SECONDS
WINDOW_SECONDS = 4 - TOLERANCE_SECONDS
ROUND_SECONDS = 5 - TOLERANCE_SECONDS
RECONNECT_SECONDS = 0.25 + TOLERANCE_SECONDS

Packet = tuple[float, str, int, int]


@dataclass(frozen=True)
class Contact:
    """What a relay saw of one asked node."""

    is_intact: bool
    """No fault was injected into the link."""
    has_answered: bool
    """Its first reply came within its window, or before the decision."""
    is_in_time: bool
    """The node exceeded no timeout. That includes one for which the wallet stopped waiting early."""
    delivered_tips: list[Json]
    """An honest node's claims that reached the wallet before the decision."""


def measure_longest_wait(packets: Sequence[Packet], end_time: float) -> float:
    """Returns the longest time from a request on a stream until the last byte before the next request.

    Unanswered datagrams do not count, because a timeout needs a connection attempt.
    """
    longest_wait = 0.0
    for stream in {channel for *_, channel in packets} - {DATAGRAM_CHANNEL}:
        request_time, is_answered = 0.0, True
        for time, event in [*(packet[:2] for packet in packets if packet[3] == stream), (end_time, "close")]:
            if event == "request" and is_answered:
                request_time = time
            if event == "reply" or not is_answered:
                longest_wait = max(longest_wait, time - request_time)
            if event in ("close", "failure"):
                break
            is_answered = event == "reply"
    return longest_wait


def measure_longest_attempt(packets: Sequence[Packet], end_time: float) -> float:
    """Returns the longest time in which the wallet had an unanswered connection, or replaced a failed one promptly."""
    open_streams: set[int] = set()
    known_streams, longest_attempt = {DATAGRAM_CHANNEL}, 0.0
    start_time = failure_time = float("-inf")
    for time, event, _, channel in packets:
        if channel not in known_streams:
            if not open_streams and time - failure_time > RECONNECT_SECONDS:
                start_time = time
            known_streams.add(channel)
            open_streams.add(channel)
        elif channel in open_streams and event != "request":
            open_streams.remove(channel)
            longest_attempt = max(longest_attempt, time - start_time)
            failure_time = float("-inf") if event == "reply" else time
    if open_streams or end_time - failure_time <= RECONNECT_SECONDS:
        return max(longest_attempt, end_time - start_time)
    return longest_attempt


def measure_longest_failure(packets: Sequence[Packet], end_time: float) -> float:
    """Returns the longest time from the oldest unanswered request of a failed stream until a byte on any stream."""
    stream_packets = [packet for packet in packets if packet[3] != DATAGRAM_CHANNEL]
    request_times: dict[int, float] = {}
    longest_failure, start_time = 0.0, float("inf")
    for time, event, _, channel in [*stream_packets, (end_time, "reply", 0, 0)]:
        if event == "request":
            request_times.setdefault(channel, time)
        elif event == "failure" and channel in request_times:
            start_time = min(start_time, request_times[channel])
        elif event == "reply":
            longest_failure, start_time = max(longest_failure, time - start_time), float("inf")
            request_times.pop(channel, None)
    return longest_failure


def has_missed_window(packets: Sequence[Packet], end_time: float) -> bool:
    """Returns whether the node stayed silent for a whole window, with a connection attempt throughout."""
    end_time = min((time for time, event, *_ in packets if event == "reply"), default=end_time)
    attempt = measure_longest_attempt([packet for packet in packets if packet[0] < end_time], end_time)
    return end_time - packets[0][0] >= WINDOW_SECONDS and attempt >= CLAIM_SECONDS


def has_only_sync_traffic(call: Json) -> bool:
    """Returns whether no query about a payment follows the decision of `call`."""
    return not call.get("transaction_id") and not call["sync"].get("sends")


def compute_decision_time(call: Json) -> float:
    """Returns a lower bound. The reported duration can only raise it above the time of the wallet's last request."""
    if not has_only_sync_traffic(call):
        return float(call["start"])
    packets = (packet for link in call["links"] for packet in link["packets"] + link.get("entry_packets", []))
    request_times = [time for time, event, byte_count, _ in packets if event == "request" and byte_count]
    return float(max([call["start"] + call["sync"].get("elapsed_ms", 0) / 1000, *request_times]))


def list_contacts(evidence: Evidence, call: Json) -> dict[str, Contact]:
    contacts, decision_time = {}, compute_decision_time(call)
    for link in call["links"]:
        if not (packets := link["packets"]):
            continue
        reply_times = [time for time, event, *_ in packets if event == "reply"]
        longest_wait = max(measure(packets, call["end"]) for measure in (measure_longest_wait, measure_longest_failure))
        delivered_tips = list_delivered_tips(link) if link["node"] in evidence.honest_nodes else []
        answer_deadline = max(packets[0][0] + WINDOW_SECONDS, decision_time - TOLERANCE_SECONDS)
        contacts[link["node"]] = Contact(
            is_intact=link["is_intact"],
            has_answered=bool(reply_times) and reply_times[0] < answer_deadline,
            is_in_time=not has_missed_window(packets, call["end"])
            and (longest_wait < ROUND_SECONDS or not reply_times)
            # The relay does not track whether the end of a response is missing.
            and not link["is_cut"]
            and not evidence.is_impaired(link["node"], call),
            delivered_tips=[tip for time, tip in delivered_tips if time + TOLERANCE_SECONDS < decision_time],
        )
    return contacts


def has_work_of(evidence: Evidence, tip: Json, real_work: int, other_tip: Json) -> bool:
    """Returns whether the adopted `tip` has the work of `other_tip`, or is its ancestor at most k deep."""
    tree = evidence.tree
    block = tree.find_block(other_tip)
    is_near = other_tip["height"] - tip["height"] <= evidence.network.k
    return real_work >= int(other_tip["work"]) or bool(
        block and is_near and tree.contains_block(block, tree.find_block(tip))
    )


def check_honest_peers(evidence: Evidence, report: Report, call: Json, real_work: int) -> None:
    sync, contacts = call["sync"], list_contacts(evidence, call)
    tip, has_work = evidence.tree.find_block(sync["tip"]), partial(has_work_of, evidence, sync["tip"], real_work)
    claims = {get_key(peer["peer"]): peer["tip"] for peer in sync["peers"]}
    report.check_promise("eight_peers_are_asked", len(contacts) >= min(8, len(call["links"])), call)
    check_windows(evidence, report, call)
    overruled_nodes, has_heavier_peer = [], False
    for node in contacts.keys() & evidence.honest_nodes:
        contact, states = contacts[node], evidence.list_states(node, call["start"], call["end"])
        if not states:
            continue
        # The client's report can raise the node's work, but not lower it.
        is_kept = any(map(has_work, states)) and all(
            map(has_work, filter(None, [claims.get(node), *contact.delivered_tips]))
        )
        is_probed = contact.is_intact and evidence.is_reachable(node, call) and not evidence.is_impaired(node, call)
        if is_answering := contact.is_in_time or is_probed:
            report.check_promise("work_of_reachable_peer", is_kept, {"node": node, **call})
        has_heavier_peer = has_heavier_peer or not is_kept
        if (contact.has_answered or claims.get(node)) and not is_kept:
            overruled_nodes.append(node)
            report.counts["honest claims overruled"] += 1
            report.counts["honest claims overruled while their peer was answering"] += is_answering
    report.check_promise("work_of_answering_peer", not overruled_nodes, {"nodes": overruled_nodes, **call})
    if has_heavier_peer:
        cause = "its claim was overruled" if overruled_nodes else "it was not heard"
        chain = "an honest" if tip else "a hostile"
        report.counts[f"less work than an asked honest peer, on {chain} chain, {call['kind']}: {cause}"] += 1


def check_windows(evidence: Evidence, report: Report, call: Json) -> None:
    """Before a tip is adopted, each silent honest node has had its window."""
    for link in call["links"] if has_only_sync_traffic(call) else []:
        node, packets = link["node"], link["packets"]
        if packets and node in evidence.honest_nodes and all(event != "reply" for _, event, *_ in packets):
            has_window = has_missed_window(packets, call["end"])
            report.check_promise("silent_peer_had_its_window", has_window, {"node": node, **call})

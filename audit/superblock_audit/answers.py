"""Holds a wallet to every honest, ready node that answered it, drawn or not. Only an injected loss excuses it."""

from superblock_verifier.datagram import SHORT_HASH_BYTES
from superblock_verifier.encoding import Reader

from .evidence import Evidence, Report
from .honest_peers import TOLERANCE_SECONDS, compute_decision_time, has_work_of
from .records import Json
from .relay import COOKIE_BYTES
from .relayed_claims import list_delivered_tips


def read_status(text: str) -> Json:
    """Returns the start of the tip's hash, and the readiness, in the reply to a hello."""
    reader = Reader(bytes.fromhex(text)[COOKIE_BYTES:])
    *_, is_ready = map(reader.read_varint, (32, 64, 1, 1))
    return {"hash": reader.read_bytes(SHORT_HASH_BYTES).hex(), "is_ready": bool(is_ready)}


def find_answer_deadline(call: Json, link: Json) -> float | None:
    """Returns the time up to which the wallet must have read the replies of `link`, if there are any by then."""
    reply_times = [time for time, event, *_ in link["packets"] + link.get("entry_packets", []) if event == "reply"]
    first_time, deadline = min(reply_times, default=None), compute_decision_time(call) - TOLERANCE_SECONDS
    if first_time is None or not (first_time <= deadline or link.get("has_read_reply")):
        return None
    # A reply is recorded just before its content.
    stated_times = [time for time, _ in link.get("statuses", []) + link.get("claim_datagrams", [])]
    return float(max(deadline, min(stated_times, default=first_time)))


def list_ready_states(states: list[Json], tips: list[Json]) -> list[Json]:
    ready_hashes = tuple(tip["hash"] for tip in tips if tip["is_ready"])
    return [state for state in states if state["hash"].startswith(ready_hashes)]


def is_near(evidence: Evidence, tip: Json, other_tip: Json) -> bool:
    """Returns whether both tips are honest, and at most k blocks after their fork point."""
    first, second = evidence.tree.find_block(tip), evidence.tree.find_block(other_tip)
    if first is None or second is None:
        return False
    return max(first.height, second.height) - evidence.tree.find_fork_point(first, second).height <= evidence.network.k


def check_answering_nodes(evidence: Evidence, report: Report, call: Json, real_work: int) -> None:
    for link in call["links"]:
        node, deadline = link["node"], find_answer_deadline(call, link)
        if deadline is None or node not in evidence.honest_nodes:
            continue
        states = evidence.list_states(node, call["start"], deadline)
        statuses = [(time, read_status(text)) for time, text in link.get("statuses", [])]
        claims = [tip for time, tip in list_delivered_tips(link) if time <= deadline]
        stated_tips = claims + [tip for time, tip in statuses if time <= deadline]
        required_states = list_ready_states(states, stated_tips)
        # A sync cannot follow each shallow reorg that happens after a node has claimed.
        if claimed_states := list_ready_states(states, claims):
            distant_states = [state for state in required_states if not is_near(evidence, call["sync"]["tip"], state)]
            required_states = claimed_states + distant_states
        if not stated_tips and states and all(state["is_ready"] for state in states):
            required_states = [min(states, key=lambda state: int(state["work"]))]
        if not required_states:
            continue
        # A node that has shown a heavier tip has left the lighter ones.
        state = max(required_states, key=lambda state: int(state["work"]))
        is_kept = has_work_of(evidence, call["sync"]["tip"], real_work, state)
        if link["is_cut"] or evidence.is_impaired(node, call):
            report.counts["less work than an honest node that answered and then failed"] += not is_kept
        else:
            report.check_promise("work_of_every_answering_node", is_kept, {"node": node, **call})

"""The syncs with monitors. The relays and the nodes' logs say who answered and what the floor was, never the client."""

from .answers import check_answering_nodes
from .client_checks import has_valid_chain
from .evidence import Evidence, Report
from .honest_peers import has_work_of
from .records import Json, get_key
from .relay import DATAGRAM_CHANNEL
from .relayed_claims import list_relay_events


def has_stream_reply(link: Json) -> bool:
    return any(event == "reply" and channel != DATAGRAM_CHANNEL for _, event, _, channel in link["packets"])


def list_unheard_nodes(evidence: Evidence, call: Json) -> list[str]:
    """Returns the peers that were asked for a claim and gave none. Any reply on a stream can refute a hostile one."""
    links = call["links"]
    asked = {link["node"] for link in links if link["has_claim_request"]}
    heard = {link["node"] for link in links if link["claim_datagrams"]}
    heard |= {link["node"] for link in links if has_stream_reply(link)} - evidence.honest_nodes
    for source in links:
        for link, _, tip in list_relay_events(evidence.network.genesis_hash, links, source):
            (heard if tip else asked).add(link["node"])
    return sorted(asked - heard)


def check_floor(evidence: Evidence, report: Report) -> None:
    for call in evidence.records["monitored_call"]:
        sync, correct_monitors = call["sync"], evidence.honest_nodes.intersection(call["monitors"])
        report.counts[f"syncs with monitors: {sync.get('reason') or sync.get('status', 'failed')}"] += 1
        if not sync.get("tip"):
            continue
        claimants = [evidence.peers[get_key(peer["peer"])] for peer in sync["peers"] if peer["tip"] == sync["tip"]]
        is_valid = evidence.tree.find_block(sync["tip"]) or any(map(has_valid_chain, claimants))
        real_work = int(sync["tip"]["work"]) if is_valid else 0
        check_answering_nodes(evidence, report, call, real_work)
        if 2 * len(correct_monitors) > len(call["monitors"]) and (unheard_nodes := list_unheard_nodes(evidence, call)):
            is_kept = any(
                state["is_ready"] and has_work_of(evidence, sync["tip"], real_work, state)
                for monitor in correct_monitors
                if not evidence.is_dead(monitor, call)
                for state in evidence.list_states(monitor, call["start"], call["end"])
            )
            report.check_promise("work_of_ready_monitor", is_kept, {"nodes": unheard_nodes, **call})

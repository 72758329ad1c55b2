"""The records of one run, indexed for the checks, and the checks' results."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from operator import itemgetter

from superblock_verifier.consensus import Network

from .block_tree import BlockTree
from .records import Json
from .relayed_claims import add_relayed_traffic

TIP_MESSAGES = ("started", "tip_changed", "status_changed")
MONITOR_MESSAGES = ("monitor_status_changed", "peer_marked", "peer_cleared")
MAXIMUM_PROBE_GAP_SECONDS = 1.5


class Evidence:
    def __init__(self, records: Iterable[Json], network: Network, history_url: str, clock_tolerance: float) -> None:
        self.network = network
        self.clock_tolerance = clock_tolerance
        self.records: dict[str, list[Json]] = defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        for kind in ("call", "monitored_call"):
            self.records[kind] = [add_relayed_traffic(network.genesis_hash, call) for call in self.records[kind]]
        self.mined_blocks = [event for event in self.records["event"] if event["message"] == "block_mined"]
        self.tree = BlockTree(network, history_url, self.mined_blocks)
        self.peers = {peer["node"]: peer for peer in self.records["peer"]}
        self.honest_nodes = {node for node, peer in self.peers.items() if peer["strategy"] is None}
        self.adopted_proofs = {proof["hash"]: proof["data"] for proof in self.records["adopted_proof"]}
        self.events: dict[str, list[Json]] = defaultdict(list)
        self.tip_events: dict[str, list[Json]] = defaultdict(list)
        self._faults: dict[str, list[Json]] = defaultdict(list)
        for event in self.records["event"]:
            if event["message"] in MONITOR_MESSAGES:
                continue
            self.events[event["node"]].append(event)
            if "hash" not in event:
                self._faults[event["node"]].append(event)
            if event["message"] in TIP_MESSAGES:
                self.tip_events[event["node"]].append(event)
        self._probes: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for probe in self.records["probe"]:
            self._probes[probe["recorder"], probe["node"]].append(probe)

    def list_states(self, node: str, start: float, end: float) -> list[Json]:
        """Returns the logged states that `node` can have served from `start` to `end`.

        A state is logged just before it is served, so the one that it replaces is included too.
        """
        events = self.tip_events[node]
        first_index = bisect_left(events, start - self.clock_tolerance, key=itemgetter("time"))
        return events[
            max(first_index - 2, 0) : bisect_right(events, end + self.clock_tolerance, key=itemgetter("time"))
        ]

    def list_probes(self, node: str, call: Json) -> list[Json]:
        """Returns the probes of `node` by the machine of `call`, from the last one before it to the first after it."""
        probes = self._probes[call["recorder"], node]
        first_index = bisect_left(probes, call["start"], key=itemgetter("end")) - 1
        return probes[max(first_index, 0) : bisect_right(probes, call["end"], key=itemgetter("start")) + 1]

    def find_damage(self, node: str, time: float) -> Json | None:
        """Returns the marker of the damage that `node` has not repaired by `time`."""
        markers = [fault for fault in self._faults[node] if fault["message"] in ("damage", "repaired")]
        marker = next((marker for marker in reversed(markers) if marker["time"] <= time), None)
        return marker if marker and marker["message"] == "damage" else None

    def is_impaired(self, node: str, call: Json) -> bool:
        """Returns whether a fault was injected into `node` during `call`, or it had unrepaired damage."""
        has_fault = any(call["start"] <= fault["time"] <= call["end"] for fault in self._faults[node])
        return has_fault or self.find_damage(node, call["start"]) is not None

    def is_dead(self, node: str, call: Json) -> bool:
        """Returns whether `node` was killed before `call`, and did not start again until its end."""
        events = (event for event in reversed(self.events[node]) if event["message"] in ("kill", "started"))
        last_event = next((event for event in events if event["time"] <= call["end"] + self.clock_tolerance), None)
        start = call["start"] - self.clock_tolerance
        return last_event is not None and last_event["message"] == "kill" and last_event["time"] < start

    def is_reachable(self, node: str, call: Json) -> bool:
        """Returns whether `node` answered the probes of the machine of `call` throughout."""
        window = self.list_probes(node, call)
        if not window or window[0]["end"] >= call["start"] or window[-1]["start"] <= call["end"]:
            return False
        states = self.list_states(node, call["start"], call["end"])
        return (
            all(probe["tip"] for probe in window)
            and all(newer["end"] - older["end"] <= MAXIMUM_PROBE_GAP_SECONDS for older, newer in pairwise(window))
            and not any(state["message"] == "started" and state["time"] >= window[0]["start"] for state in states)
        )


class Report:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[object]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.maxima: dict[str, float] = {}

    def check_promise(self, promise: str, is_kept: object, example: object) -> bool:
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(example)
        return bool(is_kept)

    def update_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = max(self.maxima.get(name, value), value)

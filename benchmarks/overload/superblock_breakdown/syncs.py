"""Histograms of the syncs in a history. They are small, and those of several generators add up."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable

BIN_SECONDS = 0.01
PHASES = ("lag", "queue", "claims", "data")

# By name, a value for each bin of time.
Histograms = dict[str, Counter[int]]


def summarize_syncs(lines: Iterable[str]) -> Histograms:
    """`PHASE_end` counts syncs by Unix time. All other histograms are by latency, and `PHASE` sums microseconds."""
    histograms: Histograms = defaultdict(Counter)
    for line in lines:
        if not line.startswith('{"type":"sync"') or (record := json.loads(line))["is_retried"]:
            continue
        scheduled, start, end = record["scheduled_us"], record["start_us"], record["end_us"]
        latency = compute_bin(end - scheduled)
        histograms["arrival"][compute_bin(scheduled)] += 1
        if refusal := record["result"].get("undecided"):
            histograms[f"refused {refusal['reason']}"][latency] += 1
            continue
        admitted = min(end, start + 1000 * record.get("queued_ms", 0))
        answered = [contact["answered_us"] or end for contact in record["contacts"]]
        times = [scheduled, start, admitted, min(end, max([admitted, *answered])), end]
        histograms["verified"][latency] += 1
        for phase, first, last in zip(PHASES, times, times[1:], strict=False):
            histograms[phase][latency] += last - first
            histograms[f"{phase}_end"][compute_bin(last)] += 1
    return histograms


def compute_bin(microseconds: int) -> int:
    return math.ceil(microseconds / (1e6 * BIN_SECONDS))


def merge_summaries(texts: Iterable[str]) -> Histograms:
    histograms: Histograms = defaultdict(Counter)
    for text in texts:
        for name, bins in json.loads(text).items():
            histograms[name].update({int(index): value for index, value in bins.items()})
    return histograms


def find_percentile(histogram: Counter[int], share: float, total_count: int) -> float:
    """Returns seconds. It is infinite if `histogram` has less than `share` of `total_count`."""
    count = 0
    for index in sorted(histogram):
        count += histogram[index]
        if count >= share * total_count:
            return index * BIN_SECONDS
    return math.inf


def compute_phase_means(histograms: Histograms, first_share: float, last_share: float) -> list[float]:
    """Returns the mean seconds in each phase, of the verified syncs between two percentiles of their latency."""
    verified = histograms["verified"]
    first, last = (find_percentile(verified, share, verified.total()) for share in (first_share, last_share))
    indexes = [index for index in verified if first <= index * BIN_SECONDS <= last]
    count = sum(verified[index] for index in indexes)
    return [sum(histograms[phase][index] for index in indexes) / count / 1e6 for phase in PHASES]

"""The figures of a load, from its histories."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from .tunnel import COUNTER_NAMES

INTERVAL_SECONDS = 5
# The p99 up to which a network carries its load.
LATENCY_LIMIT_SECONDS = 1


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else math.nan


def format_percentiles(values: list[float]) -> str:
    return f"p50 {get_percentile(values, 0.5):.2f} p99 {get_percentile(values, 0.99):.2f} s"


@dataclass
class Usage:
    """The processes' CPU time, in cores."""

    nodes: float
    tunnel: float
    generators: float
    generator_core_count: int
    generator_megabytes: float

    def __str__(self) -> str:
        return (
            f"cores: nodes {self.nodes:.2f}, tunnel {self.tunnel:.2f}, generators {self.generators:.2f} "
            f"of {self.generator_core_count} ({self.generator_megabytes:.0f} MB)"
        )


@dataclass(slots=True)
class Attempt:
    """One sync of a phone. Times are Unix seconds. `reason` is None if it verified a tip."""

    group: str
    scheduled: float
    start: float
    end: float
    reason: str | None
    index: int = 0
    is_retried: bool = False
    queued: float = 0
    retry_after: float | None = None


@dataclass
class History:
    attempts: list[Attempt]
    packet_counts: list[int]
    # By kind of call, each latency. A failure's is infinite.
    payments: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))

    @classmethod
    def read_files(cls, paths: list[Path], packet_counts: list[int]) -> "History":
        history = cls([], packet_counts)
        for path in paths:
            with path.open() as file:
                for line in file:
                    if line.startswith(('{"type":"sync"', '{"type":"payment"')):
                        history.add_line(line)
        if not history.attempts:
            raise RuntimeError(f"{paths[0]} has no sync")
        return history

    def add_line(self, line: str) -> None:
        record = json.loads(line)
        scheduled, end = record["scheduled_us"] / 1e6, record["end_us"] / 1e6
        if record["type"] == "payment":
            ((kind, result),) = record["call"].items()
            is_success = result.get("is_accepted") or result.get("block")
            self.payments[kind].append(end - scheduled if is_success else math.inf)
            return
        reason = record["result"].get("undecided", {}).get("reason")
        attempt = Attempt(record["group"], scheduled, record["start_us"] / 1e6, end, reason)
        attempt.index, attempt.is_retried = record["attempt"], record["is_retried"]
        attempt.queued = record.get("queued_ms", 0) / 1000
        attempt.retry_after = record["retry_after_ms"] / 1000 if "retry_after_ms" in record else None
        self.attempts.append(attempt)

    def list_results(self) -> list[Attempt]:
        """Returns each phone's last attempt."""
        return [attempt for attempt in self.attempts if not attempt.is_retried]

    def list_latencies(self) -> list[float]:
        """Returns each phone's time to a verified tip, which is infinite after a refusal."""
        return [math.inf if result.reason else result.end - result.scheduled for result in self.list_results()]

    def get_start(self) -> float:
        return min(attempt.scheduled for attempt in self.attempts)

    def get_lag(self) -> float:
        return get_percentile((first.start - first.scheduled for first in self.attempts if first.index == 0), 0.99)

    def format_results(self) -> str:
        lines = []
        for group in sorted({attempt.group for attempt in self.attempts}, reverse=True):
            results = [result for result in self.list_results() if result.group == group]
            latencies = [result.end - result.scheduled for result in results if not result.reason]
            reasons = Counter(result.reason for result in results if result.reason)
            queue_times = [result.queued for result in results if not result.reason]
            lines.append(
                f"{group}: {len(latencies) / len(results):.2%} of {len(results)} verified, "
                f"{format_percentiles(latencies)}; refused {dict(reasons.most_common())}"
                + f"; queued {format_percentiles(queue_times)}"
                * any(queue_times)
            )
        return "\n".join(lines)

    def format_payments(self) -> str:
        return "payments: " + "; ".join(
            f"{kind} {len(times) - times.count(math.inf)} of {len(times)}, "
            + format_percentiles([time for time in times if time < math.inf])
            for kind, times in sorted(self.payments.items())
        )

    def format_goodput(self, duration: float, capacity: float) -> str:
        """The means leave out the first second, and the last twentieth of the backlog."""
        start = self.get_start()
        ends = [attempt.end - start for attempt in self.attempts if not attempt.reason]
        counts = Counter(int(end // INTERVAL_SECONDS) for end in ends)
        rates = [round(counts[index] / INTERVAL_SECONDS) for index in range(max(counts, default=0) + 1)]
        means = []
        for limit in (duration, max(duration, get_percentile(ends, 0.95))):
            rate = sum(1 <= end < limit for end in ends) / (limit - 1)
            means.append(f"{rate:.0f}/s ({rate / capacity:.0%}) until {limit:.0f} s")
        return f"goodput: {', '.join(means)}; by {INTERVAL_SECONDS} s: {rates}"

    def format_overload_refusals(self) -> str:
        """A refusal is immediate if it takes under 2 s. Its `retry_after_ms` is true if the retry verifies."""
        refusals = [attempt for attempt in self.attempts if attempt.reason == "overloaded"]
        durations = [refusal.end - refusal.start for refusal in refusals]
        delays = [refusal.retry_after for refusal in refusals if refusal.retry_after is not None]
        text = f"overloaded: {len(refusals)} attempts"
        if refusals:
            text += f", {sum(duration < 2 for duration in durations) / len(refusals):.1%} within 2 s"
            text += f" ({format_percentiles(durations)}); retry_after {format_percentiles(delays)}"
        keys = {(refusal.group, refusal.scheduled, refusal.index + 1) for refusal in refusals if refusal.is_retried}
        if retries := [retry for retry in self.attempts if (retry.group, retry.scheduled, retry.index) in keys]:
            outcomes = Counter(retry.reason or "verified" for retry in retries)
            times = [retry.end - retry.start for retry in retries if not retry.reason]
            text += f"; their retries {dict(outcomes.most_common())}, {format_percentiles(times)}"
        return text

    def format_packets(self) -> str:
        verified_count = max(1, sum(not attempt.reason for attempt in self.attempts))
        counts = zip(COUNTER_NAMES, self.packet_counts, strict=True)
        return "packets per verified sync: " + ", ".join(f"{count / verified_count:.1f} {n}" for n, count in counts)

    def compute_timely_shares(self, interval_seconds: float) -> list[float]:
        """Returns the share of phones that verified within 10 s, by their time of arrival."""
        start, outcomes = self.get_start(), defaultdict(list)
        for result, latency in zip(self.list_results(), self.list_latencies(), strict=True):
            outcomes[int((result.scheduled - start) // interval_seconds)].append(latency <= 10)
        return [sum(values) / len(values) for _, values in sorted(outcomes.items())]

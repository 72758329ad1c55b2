"""The figures of one event, and the targets that they miss."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean

from .report import LATENCY_LIMIT_SECONDS, History, get_percentile

RECOVERY_LIMIT_SECONDS = 10
# The arrivals of this many seconds have one p99. It is normal up to this multiple of the p99 before the event.
WINDOW_SECONDS, NORMAL_LATENCY_FACTOR = 2, 1.5
# Generators that start 1% of their phones later than this have not offered the whole load.
LAG_LIMIT_SECONDS = 0.5
ROLES = ["affected", "peer", "monitor", "entry"]
COLUMNS = ["event", "refused", "p99 s: before; worst; last", "p99 normal after s", "serves after s", *ROLES]


@dataclass
class LinkLoad:
    """The packets per second that were offered to one machine, at full size."""

    role: str
    limit: float
    normal_rate: float
    # From the event on, the end of each interval with its rate.
    rates: list[tuple[float, float]]

    @classmethod
    def from_counts(cls, role: str, counts: list[tuple[float, float]], limit: float, start: float) -> "LinkLoad":
        """`counts` has times with the totals until then. The event starts at `start`."""
        rates = [(last[0], (last[1] - first[1]) / (last[0] - first[0])) for first, last in pairwise(counts)]
        normal_rate = fmean(rate for time, rate in rates if time <= start)
        return cls(role, limit, normal_rate, [(time, rate) for time, rate in rates if time > start])

    def get_peak(self) -> float:
        return max(rate for _, rate in self.rates)

    def list_overloads(self) -> list[float]:
        """Returns the ends of the intervals in which it was offered more than its limit."""
        return [time for time, rate in self.rates if rate > self.limit]

    def __str__(self) -> str:
        rates = " ".join(f"{rate:.0f}" for _, rate in self.rates)
        return f"{self.role}: limit {self.limit:.0f}, normal {self.normal_rate:.0f}, then {rates}"


@dataclass
class EventResult:
    """Both recovery times count from the end of the event, and are infinite if the load ended first."""

    name: str
    refusals: Counter[str]
    normal_p99: float
    # From the start of the event on.
    window_p99s: list[float]
    latency_recovery_seconds: float
    service_recovery_seconds: float
    links: list[LinkLoad]
    lag_seconds: float
    violations: str = ""

    @classmethod
    def from_history(
        cls, name: str, history: History, links: list[LinkLoad], start: float, end: float, service_time: float
    ) -> "EventResult":
        """The event lasts from `start` to `end`. A sync with only the affected node verifies at `service_time`."""
        results, windows = history.list_results(), defaultdict(list)
        window_count = int((max(result.scheduled for result in results) - start) // WINDOW_SECONDS)
        for result, latency in zip(results, history.list_latencies(), strict=True):
            windows[int((result.scheduled - start) // WINDOW_SECONDS)].append(latency)
        # Later arrivals can still be running when the event starts.
        normal_p99 = get_percentile(windows[-2], 0.99)
        p99s = [get_percentile(windows[index], 0.99) for index in range(window_count)]
        limit = max(LATENCY_LIMIT_SECONDS, NORMAL_LATENCY_FACTOR * normal_p99)
        normal_index = max((index + 1 for index, p99 in enumerate(p99s) if p99 > limit), default=0)
        normal_time = start + normal_index * WINDOW_SECONDS if normal_index < window_count else math.inf
        for link in links:
            if link.role == "affected" and (times := link.list_overloads()):
                service_time = max(service_time, times[-1] if times[-1] < link.rates[-1][0] else math.inf)
        refusals = Counter(result.reason for result in results if result.reason)
        recovery_seconds = max(0, normal_time - end), max(0, service_time - end)
        return cls(name, refusals, normal_p99, p99s, *recovery_seconds, links, history.get_lag())

    def list_misses(self, has_monitors: bool) -> list[str]:
        is_missed = {
            f"invalid: generator lag of {self.lag_seconds:.1f} s": self.lag_seconds > LAG_LIMIT_SECONDS,
            "invalid: p99 before": self.normal_p99 > LATENCY_LIMIT_SECONDS,
            "refusals": has_monitors and bool(self.refusals),
            "overload": any(link.role != "affected" and link.list_overloads() for link in self.links),
            "service": self.service_recovery_seconds > RECOVERY_LIMIT_SECONDS,
            "p99": self.latency_recovery_seconds > RECOVERY_LIMIT_SECONDS,
            self.violations: bool(self.violations),
        }
        return [name for name, value in is_missed.items() if value]

    def format_peak(self, role: str) -> str:
        """Describes the machine of `role` with the highest peak."""
        link = max((link for link in self.links if link.role == role), key=LinkLoad.get_peak, default=None)
        return f"{link.normal_rate / link.limit:.0%}; {link.get_peak() / link.limit:.0%}" if link else ""

    def list_cells(self) -> list[str]:
        """Returns the values of COLUMNS."""
        return [
            self.name,
            ", ".join(f"{count} {reason}" for reason, count in self.refusals.most_common()) or "0",
            f"{self.normal_p99:.2f}; {max(self.window_p99s):.2f}; {self.window_p99s[-1]:.2f}",
            f"{self.latency_recovery_seconds:.0f}",
            f"{self.service_recovery_seconds:.0f}",
            *map(self.format_peak, ROLES),
        ]


def format_table(results: list[EventResult], has_monitors: bool) -> str:
    rows = [[*COLUMNS, "violations", "missed targets"], ["---"] * (len(COLUMNS) + 2)]
    rows += [[*row.list_cells(), row.violations or "0", ", ".join(row.list_misses(has_monitors))] for row in results]
    legend = (
        "Each role's machine with the highest peak: its packets before the event and in its worst second, of its limit."
    )
    return "\n".join([legend, *(f"| {' | '.join(row)} |" for row in rows)])

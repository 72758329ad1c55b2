import json
import math

from superblock_overload.report import History


def build_history(*attempts: tuple[int, float, float, str | None, int, bool]) -> History:
    """Each attempt has its scheduled, start and end seconds, its reason, its index, and whether it is retried."""
    history = History([], [])
    for scheduled, start, end, reason, index, is_retried in attempts:
        times = {"scheduled_us": scheduled * 1e6, "start_us": start * 1e6, "end_us": end * 1e6}
        result = {"undecided": {"reason": reason}} if reason else {"verified": {}}
        record = {"type": "sync", "group": "phones", "result": result, "attempt": index, "is_retried": is_retried}
        history.add_line(json.dumps(record | times))
    return history


def test_latency_counts_from_the_first_attempt_and_a_refusal_is_a_miss() -> None:
    history = build_history(
        (0, 0, 1, "overloaded", 0, True),
        (0, 20, 21, None, 1, False),
        (1, 1, 2, None, 0, False),
        (6, 6, 7, "x", 0, False),
    )
    assert history.list_latencies() == [21, 1, math.inf]
    assert history.compute_timely_shares(5) == [0.5, 0]


def test_late_refusals_and_false_retry_times_are_reported() -> None:
    history = build_history(
        (0, 0, 1, "overloaded", 0, True),
        (0, 20, 29, "overloaded", 1, False),
        (1, 1, 2, "deadline", 0, True),
        (1, 3, 4, None, 1, False),
    )
    text = history.format_overload_refusals()
    assert "2 attempts, 50.0% within 2 s" in text
    assert "their retries {'overloaded': 1}" in text

import pytest

from superblock_overload.event_report import EventResult, LinkLoad
from superblock_overload.report import Attempt, History

START, END, LAST_SECOND, LIMIT = 6, 10, 26, 100


def create_link(role: str, overloaded_seconds: range) -> LinkLoad:
    counts = [(0.0, 0.0)]
    for second in range(LAST_SECOND):
        counts.append((second + 1, counts[-1][1] + (LIMIT + 1 if second in overloaded_seconds else LIMIT / 2)))
    return LinkLoad.from_counts(role, counts, LIMIT, START)


def create_result(slow_seconds: range, links: list[LinkLoad], reason: str | None = None) -> EventResult:
    attempts = [Attempt("phones", time, time, time + 0.3, None) for time in range(LAST_SECOND + 1)]
    attempts += [Attempt("phones", time, time, time + 5, reason) for time in slow_seconds]
    return EventResult.from_history("pause-peer", History(attempts, []), links, START, END, END)


@pytest.mark.parametrize(("slow_end", "misses"), [(END + 10, []), (END + 11, ["p99"]), (LAST_SECOND, ["p99"])])
def test_the_p99_must_be_normal_10_seconds_after_the_end(slow_end: int, misses: list[str]) -> None:
    assert create_result(range(START, slow_end), []).list_misses(has_monitors=True) == misses


@pytest.mark.parametrize(
    ("role", "overload_end", "misses"),
    [
        ("peer", START, []),
        ("peer", START + 1, ["overload"]),
        ("affected", END + 10, []),
        ("affected", END + 11, ["service"]),
    ],
)
def test_only_the_affected_machine_may_be_overloaded(role: str, overload_end: int, misses: list[str]) -> None:
    link = create_link(role, range(START, overload_end))
    assert link.normal_rate == LIMIT / 2
    assert create_result(range(0), [link]).list_misses(has_monitors=True) == misses


def test_a_refusal_is_a_miss_only_with_monitors() -> None:
    result = create_result(range(START, START + 1), [], "deadline")
    assert (result.list_misses(has_monitors=True), result.list_misses(has_monitors=False)) == (["refusals"], [])

"""The times that decide whether a peer was timely. Each call ends at 10 s."""

import pytest

from superblock_audit.honest_peers import measure_longest_attempt, measure_longest_failure, measure_longest_wait


@pytest.mark.parametrize(
    ("events", "expected_wait"),
    [
        ([(0, "request", 1), (1, "reply", 1), (6, "reply", 1)], 6),
        ([(0, "request", 1), (1, "reply", 1), (4, "request", 1), (6, "reply", 1)], 2),
        ([(0, "request", 1), (1, "reply", 0)], 10),
        ([(0, "request", 1), (3, "close", 1), (6, "reply", 1)], 3),
        ([(0, "request", 0)], 0),
    ],
)
def test_wait_lasts_until_the_last_byte_on_its_stream(events: list[tuple[int, str, int]], expected_wait: int) -> None:
    assert measure_longest_wait([(time, event, 1, channel) for time, event, channel in events], 10) == expected_wait


@pytest.mark.parametrize(
    ("events", "expected_attempt", "expected_failure"),
    [
        ([(0, "request", 0)], 0, 0),
        ([(7, "request", 1)], 3, 0),
        ([(0, "request", 1), (1, "request", 1), (2, "failure", 1)], 2, 10),
        ([(0, "request", 1), (2, "failure", 1)], 2, 10),
        ([(0, "request", 1), (1, "reply", 1), (2, "failure", 1)], 1, 0),
        ([(0, "request", 1), (2, "failure", 1), (2, "request", 2)], 10, 10),
        ([(0, "request", 1), (2, "failure", 1), (7, "request", 2), (8, "reply", 2)], 2, 8),
        ([(0, "request", 1), (1, "reply", 1), (9, "request", 1), (9, "failure", 1)], 1, 1),
    ],
)
def test_reset_is_no_timeout(events: list[tuple[int, str, int]], expected_attempt: int, expected_failure: int) -> None:
    packets = [(time, event, 1, channel) for time, event, channel in events]
    assert measure_longest_attempt(packets, 10) == expected_attempt
    assert measure_longest_failure(packets, 10) == expected_failure

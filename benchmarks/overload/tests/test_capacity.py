import pytest

from superblock_overload.capacity import StepResult, estimate_capacity

PASSED, MISSED, SATURATED = StepResult


def run_search(results: dict[float, StepResult], first_rate: float) -> float:
    """Doubles the rate in each step, and checks that each rate of `results` runs exactly once."""
    capacity = estimate_capacity(results.pop, first_rate, 2)
    assert not results
    return capacity


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ({1: PASSED, 2: PASSED, 4: MISSED, 8: MISSED}, 2),
        ({1: PASSED, 2: PASSED, 4: SATURATED}, 2),
        ({1: PASSED, 2: MISSED, 4: PASSED, 8: PASSED, 16: SATURATED}, 4),
    ],
)
def test_each_passed_step_raises_the_estimate_by_one_step(results: dict[float, StepResult], expected: float) -> None:
    assert run_search(results, 1) == expected


def test_a_miss_at_the_first_rate_does_not_exclude_higher_rates() -> None:
    results: dict[float, StepResult] = {8: MISSED, 1: PASSED, 2: PASSED, 4: PASSED, 16: PASSED, 32: SATURATED}
    assert run_search(results, 8) == 8


def test_the_capacity_is_zero_if_no_rate_passes() -> None:
    assert estimate_capacity(lambda _: MISSED, 100, 1.1) == 0

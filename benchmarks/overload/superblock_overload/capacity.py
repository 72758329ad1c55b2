"""The search for the highest load that passes, with steps whose results are noisy."""

from collections.abc import Callable
from enum import Enum

MAXIMUM_STEP_COUNT = 30
# The number of steps by which the first load is lowered while it does not pass.
DESCENT_STEP_COUNT = 3


class StepResult(Enum):
    PASSED = "passed"
    # The p99 is too high, or a call was refused. A lower load can do that by chance.
    MISSED = "missed"
    # The median is too high, so no higher load can pass.
    SATURATED = "saturated"


def estimate_capacity(run_step: Callable[[float], StepResult], first_rate: float, ratio: float) -> float:
    """Raises the rate by `ratio` until a step is saturated or two consecutive steps do not pass.

    The estimate is the rate that the passed steps would reach if they were consecutive. So a miss by chance
    lowers it by one step, and a pass by chance raises it by one. It is 0 if no rate passes.
    """
    results: dict[int, StepResult] = {}
    for first_index in range(0, -MAXIMUM_STEP_COUNT, -DESCENT_STEP_COUNT):
        results[first_index] = run_step(first_rate * ratio**first_index)
        if results[first_index] is StepResult.PASSED:
            break
    else:
        return 0
    pass_count = consecutive_miss_count = 0
    for index in range(first_index + 1, first_index + MAXIMUM_STEP_COUNT):
        result = results.get(index) or run_step(first_rate * ratio**index)
        pass_count += result is StepResult.PASSED
        consecutive_miss_count = 0 if result is StepResult.PASSED else consecutive_miss_count + 1
        if result is StepResult.SATURATED or consecutive_miss_count == 2:
            break
    return first_rate * ratio ** (first_index + pass_count)

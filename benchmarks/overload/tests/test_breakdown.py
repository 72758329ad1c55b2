import json
import math

from pytest import approx

from superblock_breakdown.machine import Sample, compute_rates
from superblock_breakdown.syncs import compute_phase_means, find_percentile, merge_summaries, summarize_syncs


def build_summary(result: dict[str, object]) -> str:
    record = {"type": "sync", "scheduled_us": 0, "start_us": 100_000, "end_us": 4_000_000, "queued_ms": 2000}
    fields = {"result": result, "is_retried": False, "contacts": [{"answered_us": 2_500_000}]}
    return json.dumps(summarize_syncs([json.dumps(record | fields, separators=(",", ":"))]))


def test_phases_add_up_to_the_latency_and_a_refusal_is_a_miss() -> None:
    histograms = merge_summaries([build_summary({"verified": {}}), build_summary({"undecided": {"reason": "x"}})])
    assert compute_phase_means(histograms, 0, 1) == approx([0.1, 2, 0.4, 1.5])
    count = histograms["arrival"].total()
    assert [find_percentile(histograms["verified"], share, count) for share in (0.5, 0.99)] == [4, math.inf]


def test_rates_interpolate_between_samples_and_survive_a_restart() -> None:
    samples = [Sample(time, {"count": count}) for time, count in ((0, 0), (2, 20), (3, 0), (5, 40))]
    assert compute_rates(samples, 1, 4) == approx({"count": 10})

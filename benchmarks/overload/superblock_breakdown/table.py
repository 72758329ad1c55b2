"""The Markdown tables of one run."""

from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean

from .machine import CPU_STATES, Sample, compute_rates, read_samples
from .syncs import BIN_SECONDS, PHASES, Histograms, compute_phase_means, find_percentile, merge_summaries

SERVED_COUNTER = 'datagrams_total{outcome="data"}'


def format_table(header: list[str], rows: list[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows]) + "\n"


def format_results(histograms: Histograms, start: float) -> str:
    count, verified = histograms["arrival"].total(), histograms["verified"]
    refusals = {name: bins.total() for name, bins in histograms.items() if name.startswith("refused")}
    percentiles = ", ".join(
        f"p{100 * share:g} {find_percentile(verified, share, count):.2f} s" for share in (0.5, 0.99)
    )
    rates: Counter[int] = Counter()
    for index, value in histograms["data_end"].items():
        rates[int((index * BIN_SECONDS - start) // 5)] += value
    return (
        f"{verified.total() / count:.3%} of {count} verified, {percentiles}; {refusals}\n"
        f"verified a second, by 5 s: {[rates[index] // 5 for index in range(max(rates, default=0) + 1)]}\n"
    )


def format_phases(histograms: Histograms, start: float) -> str:
    count = histograms["verified"].total()
    means = zip(*(compute_phase_means(histograms, *shares) for shares in ((0.45, 0.55), (0.99, 1))), strict=True)
    rows = []
    for phase, seconds in zip(PHASES, means, strict=True):
        ends = [find_percentile(histograms[f"{phase}_end"], share, count) - start for share in (0.5, 0.9, 1)]
        rows.append([phase, *(f"{end:.1f}" for end in ends), *(f"{value:.2f}" for value in seconds)])
    return format_table(["phase", "50% by s", "90% by s", "last by s", "typical sync s", "slowest 1% s"], rows)


def compute_usage(samples: list[Sample], start: float, end: float) -> dict[str, float]:
    """Returns percentages of the machine's CPU time, and thousands of packets a second."""
    rates = compute_rates(samples, start, end)
    total = sum(rates[state] for state in CPU_STATES)
    ticks = {"user": rates["process_user"], "kernel": rates["process_system"], "disk": rates["iowait"]}
    ticks |= {"idle": rates["idle"], "stolen": rates["steal"]}
    ticks["other processes"] = total - sum(ticks.values())
    usage = {f"{name} %": 100 * value / total for name, value in ticks.items()}
    return usage | {"in k/s": rates["rx_packets"] / 1000, "out k/s": rates["tx_packets"] / 1000}


def format_usage(roles: dict[str, list[list[Sample]]], start: float, end: float) -> str:
    rows, names = [], []
    for role, machines in roles.items():
        usages = [compute_usage(samples, start, end) for samples in machines]
        names = list(usages[0])
        columns = ([usage[name] for usage in usages] for name in names)
        rows.append([f"{len(machines)} {role}", *(f"{mean(c):.1f} ({min(c):.0f}-{max(c):.0f})" for c in columns)])
    return format_table(["machines", *names], rows)


def format_nodes(role: str, machines: list[list[Sample]], start: float, end: float, sync_count: int) -> str:
    """A machine has finished once it has served 99% of its requests for data."""
    totals: dict[str, float] = defaultdict(float)
    finishes = []
    for samples in machines:
        rates = compute_rates(samples, start, end)
        for name, rate in rates.items():
            totals[name] += rate * (end - start) / sync_count
        points = [(s.time - start, s.values[SERVED_COUNTER]) for s in samples if SERVED_COUNTER in s.values]
        limit = 0.99 * max((count for _, count in points), default=0)
        finishes.append((next((time for time, count in points if count >= limit), 0), rates.get(SERVED_COUNTER, 0)))
    counts = ", ".join(f"{n} {v:.2f}" for n, v in sorted(totals.items()) if v >= 0.01 and ("_total" in n or "x_p" in n))
    times = ", ".join(f"{time:.0f} s ({rate:.0f}/s)" for time, rate in sorted(finishes))
    return f"{role}, for each sync: {counts}\n{role} finished, with their data requests: {times}\n"


def format_run(paths: list[Path]) -> str:
    """The stem of a `.samples` file is its machine's role. Every other file is a summary."""
    histograms = merge_summaries(path.read_text() for path in paths if path.suffix != ".samples")
    roles = defaultdict(list)
    for path in paths:
        if path.suffix == ".samples":
            roles[path.stem].append(read_samples(path))
    start, ends = min(histograms["arrival"]) * BIN_SECONDS, histograms["data_end"]
    if not ends:
        return format_results(histograms, start)
    most_end, last_end = (find_percentile(ends, share, ends.total()) for share in (0.9, 1))
    parts = [format_results(histograms, start), format_phases(histograms, start), format_usage(roles, start, most_end)]
    for role, machines in roles.items():
        if any(SERVED_COUNTER in sample.values for sample in machines[0]):
            parts.append(format_nodes(role, machines, start, last_end, histograms["arrival"].total()))
    return "\n".join(parts)

"""Samples of one machine's CPU time, packets and node metrics."""

import json
import time
import urllib.request
from contextlib import suppress
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PREFIXES = ("ready", "datagrams_", "admission_", "accepted_", "relay_", "kernel_", "job_cpu", "timer_delay")


@dataclass
class Sample:
    """`values` are cumulative, except for the node's gauges. CPU times are in clock ticks."""

    time: float
    values: dict[str, float]


def read_counters(process_id: int, interface: str) -> dict[str, float]:
    values = dict(zip(CPU_STATES, map(float, Path("/proc/stat").read_text().split()[1:]), strict=False))
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    values |= {"process_user": float(fields[11]), "process_system": float(fields[12])}
    for name in ("rx_packets", "tx_packets", "tx_bytes", "tx_dropped"):
        values[name] = float(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text())
    return values


def fetch_metrics(url: str) -> dict[str, float]:
    """Returns nothing if the node does not answer in time."""
    with suppress(OSError), HTTP.open(f"{url}/metrics", timeout=1) as response:
        pairs = (line.removeprefix("superblock_").rsplit(" ", 1) for line in response.read().decode().splitlines())
        return {pair[0]: float(pair[1]) for pair in pairs if pair[0].startswith(METRIC_PREFIXES)}
    return {}


def print_samples(process_id: int, interface: str, url: str | None) -> None:
    """Prints one sample a second until the process ends."""
    with suppress(FileNotFoundError, ProcessLookupError):
        while True:
            sample = Sample(time.time(), read_counters(process_id, interface) | (fetch_metrics(url) if url else {}))
            print(json.dumps(asdict(sample)), flush=True)
            time.sleep(1)


def read_samples(path: Path) -> list[Sample]:
    """Leaves out the last line, which a power loss can cut short."""
    return [Sample(**json.loads(line)) for line in path.read_text().split("\n")[:-1]]


def compute_rates(samples: list[Sample], start: float, end: float) -> dict[str, float]:
    """Returns each counter's mean increase a second between `start` and `end`. A restart resets a counter."""
    rates = {}
    for name in {name for sample in samples for name in sample.values}:
        points = [(sample.time, sample.values[name]) for sample in samples if name in sample.values]
        increase = 0.0
        for (first_time, first), (last_time, last) in pairwise(points):
            overlap = max(0, min(end, last_time) - max(start, first_time))
            increase += max(0, last - first) * overlap / (last_time - first_time)
        rates[name] = increase / (end - start)
    return rates

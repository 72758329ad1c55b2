"""Each case prints its figures, and returns the number of the checker's violations."""

import math
import shutil
import time
from collections.abc import Callable

from .capacity import StepResult, estimate_capacity
from .events import measure_events
from .firewall import check_firewalls
from .load import OVERLOAD_MEMORY_SECONDS, Load, check_histories, read_cpu_seconds
from .network import Network, sleep_until
from .report import INTERVAL_SECONDS, LATENCY_LIMIT_SECONDS, History, Usage, get_percentile
from .tunnel import BETWEEN_NODES

STEADY_TIMEOUT_SECONDS = 30
# The steady load before a trigger.
CONTROL_SECONDS = 10
RECOVERED_SHARE = 0.95


def print_figures(history: History, usage: Usage) -> None:
    print(history.format_results())
    if history.payments:
        print(history.format_payments())
    print(history.format_overload_refusals())
    print(history.format_packets())
    print(f"{usage}; generator lag p99 {history.get_lag():.3f} s")


def start_peer_usage(network: Network) -> Callable[[], str]:
    """Returns a function that describes the peers' load since this call."""

    def read_totals() -> list[float]:
        cpu_seconds = sum(read_cpu_seconds(node.process.pid) for node in network.honest_peers)
        return [time.time(), cpu_seconds, sum(network.tunnel.read_counts(1)[:BETWEEN_NODES])]

    def describe_usage() -> str:
        seconds, cpu_seconds, packet_count = (last - first for last, first in zip(read_totals(), totals, strict=True))
        return f"; peers {cpu_seconds / seconds:.2f} cores, {packet_count / seconds:.0f} packets/s of phones"

    totals = read_totals()
    return describe_usage


def search_capacity(network: Network, name: str, first_rate: float, ratio: float) -> float:
    """Runs the steps of `estimate_capacity`, each for half of `options.duration`."""
    duration = network.options.duration / 2
    results: list[StepResult] = []

    def run_step(rate: float) -> StepResult:
        if results and results[-1] is not StepResult.PASSED:
            time.sleep(OVERLOAD_MEMORY_SECONDS)
        load = Load(network, f"{name}{len(results)}", rate, duration, STEADY_TIMEOUT_SECONDS // 3)
        load.wait_for_start()
        read_peer_usage = start_peer_usage(network)
        usage = load.measure_usage(duration - 0.5)
        peer_usage = read_peer_usage() if network.entries else ""
        history = load.finish_calls()
        latencies = history.list_latencies()
        p50, p99 = get_percentile(latencies, 0.5), get_percentile(latencies, 0.99)
        refusal_count = latencies.count(math.inf)
        print(
            f"{rate:.0f}/s: p50 {p50:.2f} p99 {p99:.2f} s, {refusal_count} refused, "
            f"{sum(history.packet_counts) / len(latencies):.1f} packets/sync; {usage}; lag {history.get_lag():.3f} s"
            + peer_usage
        )
        if p99 < LATENCY_LIMIT_SECONDS and refusal_count == 0:
            results.append(StepResult.PASSED)
        else:
            results.append(StepResult.MISSED if p50 < LATENCY_LIMIT_SECONDS else StepResult.SATURATED)
        return results[-1]

    return estimate_capacity(run_step, first_rate, ratio)


def find_capacity(network: Network) -> int:
    print(f"capacity: {search_capacity(network, 'step', 0.8 * network.options.capacity, 1.1):.0f} calls/s")
    return check_histories(network)


def measure_entry_scaling(network: Network) -> int:
    """The machines that the wallets do not know stay idle."""
    rates: dict[int, float] = {}
    for count in network.options.entry_counts:
        network.write_network_file("wallet-network.toml", network.monitors, network.entries[:count])
        if rates:
            time.sleep(OVERLOAD_MEMORY_SECONDS)
        expected_rate = count * (next(iter(rates.values()), 0) or network.options.capacity)
        rates[count] = search_capacity(network, f"entries{count}-", 0.8 * expected_rate, 1.07) / count
    violation_count = check_histories(network)
    for count, rate in rates.items():
        print(f"{count} entry cores: {count * rate:.0f} calls/s, {rate / next(iter(rates.values())):.0%} of linear")
    return violation_count


def measure_entry_faults(network: Network) -> int:
    options, killed_node, paused_node = network.options, *network.entries[:2]
    rate, interval = (options.factor or 1) * options.capacity * len(network.entries), options.duration / 2
    print(f"{rate:.0f} calls/s; every {interval} s: a kill, a start with an empty disk, a pause and its end")
    load = Load(network, "load", rate, 5 * interval, options.timeout)
    start = load.wait_for_start()
    sleep_until(start + interval)
    killed_node.cut_power()
    shutil.rmtree(killed_node.data_directory)
    killed_node.record_fault("replace_disk")
    sleep_until(start + 2 * interval)
    killed_node.start_process()
    sleep_until(start + 3 * interval)
    paused_node.pause_process()
    sleep_until(start + 4 * interval)
    paused_node.resume_process()
    usage = load.measure_usage(interval - 1)
    print_figures(load.finish_calls(), usage)
    return check_histories(network)


def measure_overload(network: Network) -> int:
    options = network.options
    rate = (options.factor or 5) * options.capacity
    print(f"{rate:.0f} calls/s for {options.duration} s, with a timeout of {options.timeout} s")
    load = Load(network, "load", rate, options.duration, options.timeout)
    load.wait_for_start()
    usage = load.measure_usage(options.duration - 0.5)
    history = load.finish_calls()
    print(history.format_goodput(options.duration, options.capacity))
    print_figures(history, usage)
    return check_histories(network)


def measure_recovery(network: Network, run_trigger: Callable[[Network, float], Load | None]) -> int:
    """`run_trigger` gets the steady rate, returns after `options.duration`, and may leave a load running."""
    options = network.options
    rate, trigger_end = (options.factor or 0.5) * options.capacity, CONTROL_SECONDS + options.duration
    print(f"{rate:.0f} calls/s, with a trigger from {CONTROL_SECONDS} s to {trigger_end} s")
    load = Load(network, "load", rate, trigger_end + options.recovery, min(options.timeout, STEADY_TIMEOUT_SECONDS))
    start = load.wait_for_start()
    sleep_until(start + CONTROL_SECONDS)
    trigger_load = run_trigger(network, rate)
    usage = load.measure_usage(start + trigger_end + options.recovery - 1 - time.time())
    history = load.finish_calls()
    shares = history.compute_timely_shares(INTERVAL_SECONDS)[: (trigger_end + options.recovery) // INTERVAL_SECONDS]
    print(f"% verified within 10 s, by {INTERVAL_SECONDS} s of arrival: {[round(100 * share) for share in shares]}")
    healthy_index = max((index + 1 for index, share in enumerate(shares) if share < RECOVERED_SHARE), default=0)
    recovery_seconds = max(0, healthy_index * INTERVAL_SECONDS - trigger_end)
    print(f"recovery: {f'{recovery_seconds} s after the trigger' if healthy_index < len(shares) else 'NONE'}")
    print_figures(history, usage)
    if trigger_load:
        print("trigger's", trigger_load.finish_calls().format_results())
    return check_histories(network)


def run_burst(network: Network, rate: float) -> Load:
    options = network.options
    load = Load(network, "burst", 3 * rate, options.duration, min(options.timeout, STEADY_TIMEOUT_SECONDS))
    time.sleep(options.duration)
    return load


def run_faults(network: Network, _: float) -> None:
    end = time.time() + network.options.duration
    miner, *stopped_nodes = network.honest_peers[: 1 + len(network.peers) // 5]
    paused_node, repairing_node = network.honest_peers[-2:]
    for node in [*stopped_nodes, repairing_node]:
        node.cut_power()
    shutil.rmtree(stopped_nodes[0].data_directory)
    stopped_nodes[0].record_fault("replace_disk")
    paused_node.pause_process()
    segments = sorted(repairing_node.data_directory.glob("*.segment"))
    segments[min(1, len(segments) - 1)].unlink()
    repairing_node.record_fault("replace_disk")
    repairing_node.start_process()
    miner.start_reorg(6)
    sleep_until(end)
    for node in stopped_nodes:
        node.start_process()
    paused_node.resume_process()


CASES: dict[str, Callable[[Network], int]] = {
    "capacity": find_capacity,
    "overload": measure_overload,
    "recovery": lambda network: measure_recovery(network, run_burst),
    "faults": lambda network: measure_recovery(network, run_faults),
    "events": measure_events,
    "firewall": check_firewalls,
    "entries": measure_entry_scaling,
    "entry-faults": measure_entry_faults,
}

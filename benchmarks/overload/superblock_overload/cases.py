"""Each case prints its figures, and returns the number of the checker's violations."""

import json
import math
import shutil
import signal
import time
from collections.abc import Callable

from .load import Load, check_histories
from .network import Network, Node
from .report import INTERVAL_SECONDS, History, Usage, get_percentile

STEADY_TIMEOUT_SECONDS = 30
# The steady load before a trigger.
CONTROL_SECONDS = 10
RECOVERED_SHARE = 0.95


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def print_figures(history: History, usage: Usage) -> None:
    print(history.format_results())
    if history.payments:
        print(history.format_payments())
    print(history.format_overload_refusals())
    print(history.format_packets())
    print(f"{usage}; generator lag p99 {history.get_lag():.3f} s")


def find_capacity(network: Network) -> int:
    """Raises or lowers the load by a factor of 1.4 until the result changes, and then bisects twice."""
    options = network.options
    rate, duration = options.capacity, options.duration / 2
    highest_pass, lowest_failure = 0.0, math.inf
    for index in range(12):
        load = Load(network, f"step{index}", rate, duration, STEADY_TIMEOUT_SECONDS // 3)
        load.wait_for_start()
        usage = load.measure_usage(duration - 0.5)
        history = load.finish_calls()
        latencies = history.list_latencies()
        p99, refusal_count = get_percentile(latencies, 0.99), latencies.count(math.inf)
        print(
            f"{rate:.0f}/s: p50 {get_percentile(latencies, 0.5):.2f} p99 {p99:.2f} s, {refusal_count} refused, "
            f"{sum(history.packet_counts) / len(latencies):.1f} packets/sync; {usage}; lag {history.get_lag():.3f} s"
        )
        if p99 < 1 and refusal_count == 0:
            highest_pass = rate
        else:
            lowest_failure = rate
            # The nodes remember an overload for about this long.
            time.sleep(10)
        if lowest_failure < 1.1 * highest_pass:
            break
        rate = min(1.4 * rate, math.sqrt(highest_pass * lowest_failure)) if highest_pass else rate / 1.4
    print(f"capacity: {highest_pass:.0f} calls/s")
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


def record_fault(action: str, node: Node) -> None:
    record = {"type": "fault", "time_us": time.time_ns() // 1000, "action": action, "nodes": [node.key[:64]]}
    with open("faults.jsonl", "a") as file:
        print(json.dumps(record), file=file)


def run_faults(network: Network, _: float) -> None:
    end = time.time() + network.options.duration
    miner, *stopped_nodes = network.honest_peers[: 1 + len(network.peers) // 5]
    paused_node, repairing_node = network.honest_peers[-2:]
    for node in [*stopped_nodes, repairing_node]:
        node.cut_power()
    shutil.rmtree(stopped_nodes[0].data_directory)
    record_fault("replace_disk", stopped_nodes[0])
    record_fault("pause", paused_node)
    paused_node.process.send_signal(signal.SIGSTOP)
    segments = sorted(repairing_node.data_directory.glob("*.segment"))
    segments[min(1, len(segments) - 1)].unlink()
    record_fault("replace_disk", repairing_node)
    repairing_node.start_process()
    reorg_arguments = [f"--peer={miner.peer}", f"--data-directory={miner.data_directory}", "--history=reorg.jsonl"]
    network.start_process("reorg", network.options.node, "reorg", *reorg_arguments)
    sleep_until(end)
    for node in stopped_nodes:
        node.start_process()
    paused_node.process.send_signal(signal.SIGCONT)
    record_fault("resume", paused_node)


CASES: dict[str, Callable[[Network], int]] = {
    "capacity": find_capacity,
    "overload": measure_overload,
    "recovery": lambda network: measure_recovery(network, run_burst),
    "faults": lambda network: measure_recovery(network, run_faults),
}

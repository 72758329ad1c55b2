"""Single faults and ordinary events, under a steady load at the documented sizing."""

import math
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .event_report import RECOVERY_LIMIT_SECONDS, EventResult, LinkLoad, format_table
from .load import OVERLOAD_MEMORY_SECONDS, Load, format_violations, run_checker, stop_nodes
from .network import Network, Node, run_command, sleep_until, wait_until

# The packets per second of one core, and its syncs per second at half of the capacity, without and with monitors.
CORE_PACKET_RATE, CORE_SYNC_RATES = 23_000, (750, 500)
ENTRY_CORE_COUNT = 16
# The syncs per second of each machine that phones ask first. From 100 on it says that it is busy, as at full size.
MACHINE_SYNC_RATE = 115
CONTROL_SECONDS, PAUSE_SECONDS, DOWNTIME_SECONDS, DRAIN_SECONDS = 6, 3, 2, 5
# The load continues for this time after an event has ended.
OBSERVATION_SECONDS = RECOVERY_LIMIT_SECONDS + 6
WALLET_TIMEOUT_SECONDS = 45


def wait_for_reorgs(processes: list[subprocess.Popen[bytes]]) -> None:
    if any([process.wait() for process in processes]):
        raise RuntimeError(f"a reorg failed: {Path('reorg.log').read_text()[-500:]}")


class EventRunner:
    """Each event returns when it has ended, which for a stopped node is when its process runs again."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.roles = {"peer": network.honest_peers, "monitor": network.monitors, "entry": network.entries}
        machine_count = len(network.entries or network.peers)
        self.rate = (network.options.factor or 0.5) * 2 * MACHINE_SYNC_RATE * machine_count
        # The simulated syncs and packets for each one at full size.
        self.scale = MACHINE_SYNC_RATE / CORE_SYNC_RATES[bool(network.monitors)]
        self.scale /= ENTRY_CORE_COUNT if network.entries else 1
        links = network.tunnel.node_links
        # Probes and the relays' batches do not become rarer with the phones.
        links.node_packet_cost.value = self.scale
        for node in network.honest_nodes:
            core_count = ENTRY_CORE_COUNT if node in network.entries else 1
            links.rates[node.index + 1] = CORE_PACKET_RATE * core_count * self.scale

    def pause_node(self, node: Node) -> None:
        node.pause_process()
        time.sleep(PAUSE_SECONDS)
        node.resume_process()

    def restart_node(self, node: Node) -> None:
        node.process.terminate()
        node.process.wait()
        node.config_file.write_text("")
        time.sleep(DOWNTIME_SECONDS)
        node.start_process()

    def crash_node(self, node: Node) -> None:
        node.cut_power()
        time.sleep(self.network.options.duration)
        node.start_process()

    def drain_node(self, node: Node) -> None:
        node.reload_config("drain = true")
        time.sleep(DRAIN_SECONDS)
        self.restart_node(node)

    def mine_tie(self, _: Node) -> None:
        """Gives half of the nodes each of two tips with equal work, until the next block."""
        network, (miner,), (first, second) = self.network, self.network.unlisted_miners, self.network.peers[:2]
        miner.pause_process()
        time.sleep(0.5)
        network.tunnel.is_partitioned.value = True
        wait_for_reorgs([first.start_reorg(1), second.start_reorg(1)])
        time.sleep(0.2)
        network.tunnel.is_partitioned.value = False
        time.sleep(network.options.duration)
        if (tip := first.fetch_tip()) == second.fetch_tip():
            raise RuntimeError(f"both sides have the tip {tip}, expected a tie")
        miner.resume_process()
        # Overloaded links carry no block. The figures show that.
        with suppress(TimeoutError):
            wait_until(lambda: first.fetch_tip() == second.fetch_tip(), "the end of the tie", 20)

    def mine_reorg(self, node: Node) -> None:
        wait_for_reorgs([node.start_reorg(6)])

    def publish_list(self, node: Node) -> None:
        """Delists the last peer. Every phone that arrives later still has the old list."""
        arguments = ["--network=network.toml", "--key-file=publisher.key", "--output=peers.toml"]
        run_command(
            self.network.options.node, "peer-list", "sign", *arguments, f"--remove={self.network.peers[-1].key}"
        )
        node.reload_config('peer_list = "peers.toml"')

    def sample_links(self, samples: list[tuple[float, list[float]]], is_stopped: threading.Event) -> None:
        while not is_stopped.wait(1):
            samples.append((time.time(), self.network.tunnel.node_links.offered_counts[:]))

    def find_service_time(self, node: Node, deadline: float) -> float:
        """Returns the start of the first sync that verifies within 2 s with only `node`, or infinity."""
        command = [self.network.options.wallet, "sync", "--network=network.toml", f"--peer={node.peer}", "--timeout=2s"]
        while (start := time.time()) < deadline:
            if subprocess.run([*map(str, command)], capture_output=True).returncode == 0:
                return start
            sleep_until(start + 0.5)
        return math.inf

    def is_network_healthy(self) -> bool:
        monitors = self.network.monitors
        return all(node.is_ready() for node in self.network.honest_nodes) and all(
            node.is_ready("/v1/peers") and not node.has_marks() for node in monitors
        )

    def run_event(self, name: str, node: Node) -> EventResult:
        wait_until(self.is_network_healthy, f"a healthy network before the event {name}")
        action, _, role = name.partition("-")
        arguments = ["--old-list-share=1"] * (action == "list")
        load = Load(self.network, name, self.rate, 3600, WALLET_TIMEOUT_SECONDS, *arguments)
        is_stopped, samples = threading.Event(), list[tuple[float, list[float]]]()
        sampler = threading.Thread(target=self.sample_links, args=(samples, is_stopped), daemon=True)
        start = load.wait_for_start() + CONTROL_SECONDS
        sampler.start()
        sleep_until(start)
        ACTIONS[action](self, node)
        end = time.time()
        service_time = self.find_service_time(node, end + OBSERVATION_SECONDS - 2) if role else end
        usage = load.measure_usage(max(1, end + OBSERVATION_SECONDS - time.time()))
        load.stop_arrivals()
        is_stopped.set()
        sampler.join()
        link_rates = self.network.tunnel.node_links.rates
        links = [
            LinkLoad.from_counts(
                "affected" if role and other is node else other_role,
                [(sample_time, counts[other.index + 1] / self.scale) for sample_time, counts in samples],
                link_rates[other.index + 1] / self.scale,
                start,
            )
            for other_role, nodes in self.roles.items()
            for other in nodes
        ]
        history = load.finish_calls()
        Path(f"{name}-links.txt").write_text("".join(f"{link}\n" for link in links))
        result = EventResult.from_history(name, history, links, start, end, service_time)
        print(f"{' | '.join(result.list_cells())}\n  {usage}; generator lag p99 {history.get_lag():.3f} s")
        return result


ACTIONS: dict[str, Callable[[EventRunner, Node], None]] = {
    "pause": EventRunner.pause_node,
    "restart": EventRunner.restart_node,
    "crash": EventRunner.crash_node,
    "drain": EventRunner.drain_node,
    "tie": EventRunner.mine_tie,
    "reorg": EventRunner.mine_reorg,
    "list": EventRunner.publish_list,
}
# The list comes last, because the other loads never fetch it.
EVENT_NAMES = [
    *(f"{action}-{role}" for action in list(ACTIONS)[:4] for role in ("peer", "monitor", "entry")),
    *list(ACTIONS)[4:],
]


def measure_events(network: Network) -> int:
    """Returns the number of events that miss a target."""
    runner, results, fault_counts = EventRunner(network), list[EventResult](), Counter[str]()
    print(f"{runner.rate:.0f} calls/s, which stand for {runner.rate / runner.scale:.0f}")
    for name in filter(network.options.events.__contains__, EVENT_NAMES):
        role = name.partition("-")[2] or "peer"
        if nodes := runner.roles[role]:
            if results and any(link.list_overloads() for link in results[-1].links):
                time.sleep(OVERLOAD_MEMORY_SECONDS)
            # Monitors mark a peer for minutes after its second fault.
            fault_counts[role] += 1
            results.append(runner.run_event(name, nodes[fault_counts[role] % len(nodes)]))
    stop_nodes(network)
    for result in results:
        report = run_checker(network, f"{result.name}-")
        result.violations = format_violations(report) if report["violation_count"] else ""
    print(format_table(results, bool(network.monitors)))
    return sum(bool(result.list_misses(bool(network.monitors))) for result in results)

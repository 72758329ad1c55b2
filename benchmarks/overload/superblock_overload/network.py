"""The node processes, in the current directory and behind the tunnel."""

import json
import math
import os
import shlex
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

from .options import Options
from .tunnel import Tunnel

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BLOCK_SECONDS, UNLISTED_BLOCK_SECONDS = 2, 5
# The entry machines of the case `events`.
ENTRY_COUNT = 4
FORK_ARGUMENTS = "--strategy superblock-fork --fault none --seed 3"


def run_command(*words: object) -> str:
    result = subprocess.run([*map(str, words)], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{words[0]} {words[1]} exited with {result.returncode}: {result.stderr}")
    return result.stdout


@cache
def has_option(executable: Path, subcommand: str, option: str) -> bool:
    return option in run_command(executable, subcommand, "--help")


def wait_until(is_satisfied: Callable[[], object], description: str, timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_satisfied():
                return
        time.sleep(0.02)
    raise TimeoutError(f"waited {timeout} s for {description}")


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def link_history(source: Path, target: Path) -> None:
    """Copies `source`, with hard links for its immutable segments."""
    shutil.copytree(
        source, target, copy_function=lambda old, new: (os.link if old.endswith(".segment") else shutil.copy)(old, new)
    )


class Node:
    """An honest node is behind the tunnel. A hostile one is on loopback, without a delay."""

    def __init__(self, network: "Network", index: int, is_hostile: bool = False) -> None:
        self._network, self.index, self.is_hostile = network, index, is_hostile
        self.host = f"{'127.2' if is_hostile else '10.1'}.0.{index + 1}"
        self.key = run_command(network.options.node, "key", "generate", f"{index}.key").split()[-1]
        self.peer = f"{self.key}@{self.host}:7400"
        # The checker tells nodes apart by key, so each machine keeps its own for that.
        self.checked_key = self.key[:64]
        self.data_directory = Path(f"data-{index}")
        self.config_file = Path(f"{index}.toml")
        self.config_file.touch()
        self.core = network.node_cores[index % len(network.node_cores)]
        self.arguments: list[object] = []
        self.process: subprocess.Popen[bytes]

    def start_process(self) -> None:
        network = self._network
        if self.is_hostile:
            command = [network.newest_executable, "hostile-node", "--history-directory=history"]
        else:
            command = ["taskset", "-c", str(self.core), "nice", "-n", "19", network.options.node, "node"]
            command += [f"--data-directory={self.data_directory}", f"--event-log={self.index}.events"]
            command += [f"--config={self.config_file}"]
            command += [f"--source-ip={self.host}", "--no-discovery", *shlex.split(network.options.node_arguments)]
        command += ["--json", "--network=network.toml", f"--key-file={self.index}.key", f"--listen={self.host}:7400"]
        network.tunnel.is_offline[self.index + 1] = False
        command += [f"--http=127.0.0.1:{8400 + self.index}"]
        self.process = network.start_process(str(self.index), *command, *self.arguments)

    def cut_power(self) -> None:
        self._network.tunnel.is_offline[self.index + 1] = True
        self.process.kill()
        self.process.wait()

    def reload_config(self, text: str) -> None:
        self.config_file.write_text(text)
        self.process.send_signal(signal.SIGHUP)

    def record_fault(self, action: str) -> None:
        """Tells the checker of a `pause`, `resume` or `replace_disk`."""
        record = {"type": "fault", "time_us": time.time_ns() // 1000, "action": action, "nodes": [self.checked_key]}
        with open("faults.jsonl", "a") as file:
            print(json.dumps(record), file=file)

    def pause_process(self) -> None:
        self.record_fault("pause")
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        self.record_fault("resume")

    def start_reorg(self, depth: int) -> subprocess.Popen[bytes]:
        """Replaces the last `depth` blocks with a heavier branch."""
        arguments = [f"--peer={self.peer}", f"--data-directory={self.data_directory}", f"--depth={depth}"]
        arguments += [f"--history=reorg-{time.time_ns()}.jsonl"]
        return self._network.start_process("reorg", self._network.options.node, "reorg", *arguments)

    def fetch_text(self, path: str) -> str:
        with HTTP.open(f"http://127.0.0.1:{8400 + self.index}{path}", timeout=3) as response:
            return str(response.read().decode())

    def is_ready(self, path: str = "/v1/status") -> bool:
        if self.process.poll() is not None:
            raise RuntimeError(f"node {self.index} exited: {Path(f'{self.index}.log').read_text()[-500:]}")
        with suppress(OSError):
            return bool(json.loads(self.fetch_text(path))["ready"])
        return False

    def fetch_tip(self) -> object:
        return json.loads(self.fetch_text("/v1/status"))["tip"]

    def has_marks(self) -> bool:
        return any(peer["status"] != "healthy" for peer in json.loads(self.fetch_text("/v1/peers"))["peers"])

    def has_scrubbed(self) -> bool:
        return "scrub_passes_total 0" not in self.fetch_text("/metrics")


class Network:
    """`stack` ends every process."""

    def __init__(self, options: Options, stack: ExitStack) -> None:
        self.options, self._stack = options, stack
        cores, self.has_node_links = sorted(os.sched_getaffinity(0)), options.case == "events"
        node_core_count = max(1, len(cores) // 3) if self.has_node_links else 1
        self.node_cores, self.client_cores = cores[:node_core_count], cores[node_core_count:]
        entry_count = max(options.entry_counts) if options.case.startswith("entr") else 0
        has_firewall = options.case == "firewall"
        if len(self.client_cores) < 2 + entry_count and not has_firewall:
            raise SystemExit(f"this process has {len(self.client_cores) + 1} cores, expected {3 + entry_count}")
        variants = options.variants
        is_node_newest = has_option(options.node, "network-file", "--monitor")
        # It runs the hostile nodes and the checker.
        self.newest_executable = options.node if is_node_newest else options.wallet
        has_link = "link" in variants or self.has_node_links
        self.tunnel = Tunnel(
            packet_seconds=0 if has_link or has_firewall else options.packet_cost / 1e6,
            link_rate=options.link_packets if "link" in variants else math.inf,
            maps_addresses="nat" not in variants and not has_firewall,
            drops_relays="no-relay" in variants,
        )
        self.tunnel_process_id = self.tunnel.start_process((self.client_cores if has_link else cores)[0], stack)
        hostile_count = options.peer_count * 7 // 20 if {"fork", "hostile-entries"} & set(variants) else 0
        honest_count = options.peer_count - hostile_count
        self.peers = [Node(self, index, index >= honest_count) for index in range(options.peer_count)]
        self.monitors = [Node(self, options.peer_count + index) for index in range(3 * ("monitors" in variants))]
        machine_count = entry_count or ENTRY_COUNT * ("entries" in variants)
        self.entries = [Node(self, len(self.peers + self.monitors) + index) for index in range(machine_count)]
        for node in self.entries[:entry_count]:
            node.core = self.client_cores.pop()
            self.tunnel.start_process(node.core, stack, node.host)
        for node in self.entries[1:]:
            shutil.copy(f"{self.entries[0].index}.key", f"{node.index}.key")
            node.key, node.peer = self.entries[0].key, f"{self.entries[0].key}@{node.host}:7400"
        if has_firewall:
            entry = Node(self, len(self.peers + self.monitors))
            entry.peer, self.entries = f"{entry.key}@wss://{entry.host}/superblock", [entry]
            entry.arguments += ["--public-http=127.0.0.1:7402", "--trusted-proxy=127.0.0.1/32"]
        self.honest_peers = self.peers[:honest_count]
        # The case `events` pauses its miner during a tie, so no wallet may know it.
        self.unlisted_miners = (
            [Node(self, len(self.peers + self.monitors + self.entries))] if self.has_node_links else []
        )
        self.honest_nodes = self.honest_peers + self.monitors + self.entries + self.unlisted_miners

    def start_process(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        """The process appends its output to `name`.log."""
        with open(f"{name}.log", "a") as log:
            process = subprocess.Popen([*map(str, words)], stdout=log, stderr=log)
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    def start_nodes(self) -> None:
        self._prepare_files()
        hostile_nodes = [node for node in self.peers if node.is_hostile]
        hostile_arguments = f"{self.options.hostile_arguments} --honest-directory data-0"
        for node in hostile_nodes:
            node.arguments += shlex.split(FORK_ARGUMENTS if "fork" in self.options.variants else hostile_arguments)
        miners = self.unlisted_miners or self.honest_peers[::2]
        interval = UNLISTED_BLOCK_SECONDS if self.unlisted_miners else BLOCK_SECONDS * len(miners)
        for node in miners:
            node.arguments += ["--mine", f"--mining-interval={interval}s"]
        for node in self.honest_nodes:
            node.arguments += [f"--peer={seed.peer}" for seed in self.honest_peers if seed is not node]
        for node in hostile_nodes + self.honest_nodes:
            node.start_process()
        for node in hostile_nodes + self.honest_nodes:
            wait_until(node.is_ready, f"the readiness of node {node.index}")
        # The first scrub would otherwise take the core's idle time during the run.
        for node in self.honest_nodes:
            wait_until(node.has_scrubbed, f"the first scrub of node {node.index}")
        if "no-relay" not in self.options.variants:
            wait_until(lambda: all(node.is_ready("/v1/peers") for node in self.monitors), "the monitors")

    def _prepare_files(self) -> None:
        options = self.options
        if options.history_directory:
            link_history(options.history_directory, Path("history"))
        else:
            run_command(options.node, "generate", f"--blocks={options.block_count}", "--output-directory=history")
        for node in self.honest_nodes:
            link_history(Path("history"), node.data_directory)
        self.publisher = run_command(options.node, "key", "generate", "publisher.key").split()[-1]
        self.write_network_file("network.toml", self.monitors, self.entries)
        self.write_network_file("wallet-network.toml", self.monitors, self.entries)
        self.write_network_file("network-without-roles.toml", [], [])

    def write_network_file(self, name: str, monitors: list[Node], entries: list[Node]) -> None:
        roles = {"peer": self.peers, "monitor": monitors, "entry": entries}
        arguments = [f"--{role}={node.peer}" for role, nodes in roles.items() for node in nodes]
        arguments += [f"--publisher={self.publisher}"]
        Path(name).unlink(missing_ok=True)
        run_command(self.options.node, "network-file", "--network=history/network.toml", *arguments, f"--output={name}")

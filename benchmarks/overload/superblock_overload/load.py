"""The load generators of one measurement."""

import json
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .network import Network, has_option, wait_until
from .report import History, Usage
from .tunnel import PHONE_NETWORK, PHONE_TCP, PHONE_UDP

OLD_WALLET_SHARE = 0.2
# The approximate time for which the nodes remember an overload.
OVERLOAD_MEMORY_SECONDS = 10
VARIANT_ARGUMENTS = {
    "retry": "--retries=3 --obey-retry-after",
    "no-udp": "--blocked-udp-share=0.1 --known-blocked-share=0.5",
    "loss": "--loss=0.1",
}


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_megabytes(process_id: int) -> float:
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1000


class Load:
    """One generator for each wallet executable. `words` are further arguments of the one for `options.wallet`."""

    def __init__(self, network: Network, name: str, rate: float, duration: float, timeout: float, *words: str) -> None:
        self._network, self._duration = network, duration
        self._first_counts = network.tunnel.read_counts()
        options, variants = network.options, network.options.variants
        send_share, confirm_share = (0.02, 0.1) if "payments" in variants else (0.002, 0.008)
        arguments = ["--chain=history", f"--duration={duration}s", f"--timeout={timeout}s"]
        arguments += [f"--zipf-exponent={int('zipf' in variants)}"]
        if "no-payments" not in variants:
            arguments += [f"--send-share={send_share}", f"--confirm-share={confirm_share}", "--abandoned-share=0.02"]
        arguments += " ".join(VARIANT_ARGUMENTS.get(variant, "") for variant in variants).split()
        wallets = [("phones", options.wallet, 1.0, [*words, *shlex.split(options.load_arguments)])]
        if options.old_wallet and "old-wallets" in variants:
            wallets = [("phones", options.wallet, 1 - OLD_WALLET_SHARE, wallets[0][3])]
            wallets.append(("old", options.old_wallet, OLD_WALLET_SHARE, []))
        self._processes: dict[Path, subprocess.Popen[bytes]] = {}
        for group, executable, share, own_arguments in wallets:
            has_roles = has_option(executable, "network-file", "--monitor")
            own_arguments += ["--network", "wallet-network.toml" if has_roles else "network-without-roles.toml"]
            if "nat" not in variants and has_option(executable, "load", "--source-network"):
                own_arguments += ["--source-network", PHONE_NETWORK]
            path = Path(f"{name}-{group}.jsonl")
            command = [executable, "load", f"--rate={rate * share}", f"--group={group}", f"--history={path}"]
            self._processes[path] = network.start_process(path.stem, *command, *arguments, *own_arguments)

    def wait_for_start(self) -> float:
        """Returns the time of the first packet of a phone. No other load may be running."""

        def has_started() -> bool:
            for path, process in self._processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"the load exited: {path.with_suffix('.log').read_text()[-500:]}")
            counts = self._network.tunnel.read_counts()
            return any(counts[index] > self._first_counts[index] for index in (PHONE_UDP, PHONE_TCP))

        wait_until(has_started, "the first packet of the load")
        return time.time()

    def measure_usage(self, seconds: float) -> Usage:
        """Waits for `seconds`, during which no process may end."""
        groups = [
            [node.process.pid for node in self._network.honest_nodes],
            [self._network.tunnel_process_id],
            [process.pid for process in self._processes.values()],
        ]
        first_seconds = [sum(map(read_cpu_seconds, group)) for group in groups]
        time.sleep(seconds)
        nodes, tunnel, generators = (
            (sum(map(read_cpu_seconds, group)) - first) / seconds
            for group, first in zip(groups, first_seconds, strict=True)
        )
        megabytes = sum(map(read_peak_megabytes, groups[2]))
        return Usage(nodes, tunnel, generators, len(self._network.client_cores), megabytes)

    def stop_arrivals(self) -> None:
        for process in self._processes.values():
            process.send_signal(signal.SIGINT)

    def finish_calls(self) -> History:
        """Waits for every call to end."""
        for path, process in self._processes.items():
            if process.wait() not in (0, 1):
                raise RuntimeError(f"the load exited with {process.returncode}: {path.with_suffix('.log').read_text()}")
        counts = zip(self._network.tunnel.read_counts(), self._first_counts, strict=True)
        return History.read_files(list(self._processes), [last - first for last, first in counts])


def stop_nodes(network: Network) -> None:
    """Completes the event logs."""
    for node in network.honest_nodes:
        node.cut_power()
    for node in network.entries:
        path = Path(f"{node.index}.events")
        path.write_text(path.read_text().replace(node.key[:64], node.checked_key))


def run_checker(network: Network, load_name: str = "") -> dict[str, Any]:
    """Returns the report on the event logs, and on the loads whose name starts with `load_name`."""
    patterns = [f"{load_name}*.jsonl", "faults.jsonl", "reorg-*.jsonl", "*.events"]
    paths = sorted({path for pattern in patterns for path in Path().glob(pattern)})
    command: list[str | Path] = [network.newest_executable, "check", "--json", "--chain=history", *paths]
    output = subprocess.run(command, stdout=subprocess.PIPE).stdout
    Path(f"{load_name}check.json").write_bytes(output)
    return dict(json.loads(output))


def format_violations(report: dict[str, Any]) -> str:
    names = "".join(f" {name}" for name, promise in report["promises"].items() if promise["violation_count"])
    return f"{report['violation_count']} violations{names}"


def check_histories(network: Network) -> int:
    """Checks every history and event log. Prints the result, and returns the number of violations."""
    ready_count = sum(node.is_ready() for node in network.honest_nodes)
    stop_nodes(network)
    report = run_checker(network)
    print(
        f"checker: {format_violations(report)}, "
        f"{report['hostile_tip_count']} hostile tips, {report['unchecked_count']} unchecked; "
        f"{ready_count} of {len(network.honest_nodes)} nodes ready"
    )
    return int(report["violation_count"])

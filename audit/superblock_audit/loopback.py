"""Records and checks a run on one machine, in which nodes are killed, paused, damaged and given old or empty disks."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .check import check_run, print_report
from .inspect_disk import inspect_disk
from .record import Recorder, Settings
from .records import REQUEST_ERRORS, Json, create_marker, fetch_json, get_key, read_records


def wait_until(is_satisfied: Callable[[], object], description: str, timeout: float = 300) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with suppress(*REQUEST_ERRORS):
            if is_satisfied():
                return
        time.sleep(0.2)
    raise TimeoutError(f"waited {timeout} s for {description}")


def link_chain(source: Path, target: Path) -> Path:
    """Creates `target` with hard links to the segments of `source` and a copy of its log, without derived files."""
    shutil.rmtree(target, ignore_errors=True)
    target.mkdir()
    shutil.copy(source / "chain.log", target)
    for path in source.glob("*.segment"):
        (target / path.name).hardlink_to(path)
    return target


def damage_file(path: Path) -> None:
    """Removes or truncates `path`, or flips one bit of it."""
    assert path.stat().st_nlink == 1, f"{path} is shared with another directory"
    offset, damage = random.randrange(path.stat().st_size), random.choice(["remove", "truncate", "flip"])
    if damage == "remove":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, offset)
    else:
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class HonestNode:
    """A devnet node, restarted as a child process with a JSON log and an event log."""

    def __init__(self, description: Json, mining_interval: str) -> None:
        self.description = description
        self.data_directory = Path(description["data_directory"])
        self.log_path = self.data_directory.with_name("audit.log")
        self.event_path = self.data_directory.with_name("audit.events")
        self._mining_interval = mining_interval
        self._process: subprocess.Popen[bytes] | None = None

    def start_process(self, is_mining: bool = True) -> None:
        is_mining = is_mining and self.description["role"] == "honest"
        mining_flags = ["--mine", "--mining-interval", self._mining_interval] if is_mining else []
        with self.log_path.open("a") as log:
            command = [*self.description["command"], "--json", f"--event-log={self.event_path}", *mining_flags]
            self._process = subprocess.Popen(command, stdout=log, stderr=log)

    def send_signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)
            if number == signal.SIGKILL:
                self._process.wait()

    def mark_fault(self, name: str, **fields: float) -> None:
        with self.event_path.open("a") as log:
            log.write(create_marker(name, **fields))

    def fetch_status(self) -> Json:
        return fetch_json(self.description["http"] + "/v1/status")

    def list_errors(self) -> list[Json]:
        errors = [record for record in read_records(self.log_path) if record["type"] == "error"]
        return [error | {"node": get_key(self.description["peer"])} for error in errors]

    def damage_segment(self) -> None:
        """Damages a private copy of a segment while the node runs or is stopped, and waits for the repair."""
        self.send_signal(signal.SIGKILL)
        self.mark_fault("kill")
        segments = {int(path.name.split("-")[0]): path for path in self.data_directory.glob("*.segment")}
        first_height, path = random.choice(list(segments.items()))
        end_height = min((height for height in segments if height > first_height), default=sys.maxsize)
        shutil.copyfile(path, path.with_suffix(".copy")).replace(path)
        error_count, is_running = len(self.list_errors()), random.random() < 0.5
        if is_running:
            self.start_process()
            wait_until(lambda: self.fetch_status()["ready"], "readiness")
        self.mark_fault("damage", first_height=first_height, end_height=end_height)
        damage_file(path)
        if not is_running:
            self.start_process()
        wait_until(lambda: len(self.list_errors()) > error_count, f"a report of the damage to {path}")
        self.mark_fault("damage_reported")
        wait_until(lambda: self.fetch_status()["ready"], f"the repair of {path}")
        self.mark_fault("repaired")


class LoopbackRun:
    def __init__(self, executable: Path, directory: Path, stack: ExitStack, flags: list[str], interval: str) -> None:
        """Starts a devnet with `flags`, each of whose honest peers mines a block per `interval`."""
        self._executable, self._directory, self._stack = executable, directory, stack
        self.network_path, self.record_path = directory / "network.toml", directory / "record.jsonl"
        directory.mkdir(parents=True)
        self._start_command("devnet", "--directory", str(directory), "--no-mine", *flags)
        wait_until((directory / "devnet.json").exists, "devnet.json")
        self._descriptions = json.loads((directory / "devnet.json").read_text())["nodes"]
        self.nodes = [HonestNode(node, interval) for node in self._descriptions if node["role"] != "hostile"]
        self._wait_for_agreement()
        for node in self.nodes:
            os.kill(node.description["pid"], signal.SIGKILL)
        wait_until(lambda: not any(map(self._is_listening, self.nodes)), "the devnet's honest nodes to exit")
        history = link_chain(self.nodes[0].data_directory, directory / "reference")
        reference = self._start_command(
            *("node", "--json", "--network", str(directory / "history/network.toml"), "--data-directory", str(history)),
            *("--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"),
        )
        assert reference.stdout is not None
        announcement = json.loads(reference.stdout.readline())
        self.history_url: str = announcement["http"]
        self._history_height: int = announcement["tip"]["height"]
        for node in self.nodes:
            node.start_process()
            stack.callback(node.send_signal, signal.SIGKILL)

    @staticmethod
    def _is_listening(node: HonestNode) -> bool:
        with suppress(*REQUEST_ERRORS):
            return bool(node.fetch_status())
        return False

    def _wait_for_agreement(self) -> None:
        wait_until(lambda: all(node.fetch_status()["ready"] for node in self.nodes), "readiness")
        wait_until(lambda: len({node.fetch_status()["tip"]["work"] for node in self.nodes}) == 1, "equal work")

    def start_load(self, rate: int, seconds: float) -> None:
        """Adds `rate` syncs a second that are not recorded."""
        self._start_command("load", f"--network={self.network_path}", f"--rate={rate}", f"--duration={seconds:.0f}s")

    def _start_command(self, *arguments: str) -> subprocess.Popen[bytes]:
        with (self._directory / f"{arguments[0]}.log").open("w") as log:
            process = subprocess.Popen([self._executable, *arguments], stdout=subprocess.PIPE, stderr=log)
        self._stack.enter_context(process)
        self._stack.callback(process.terminate)
        return process

    @contextmanager
    def record_clients(self, wallet_count: int) -> Iterator[None]:
        settings = Settings(self._executable, self.network_path, self._descriptions, [], wallet_count)
        with self.record_path.open("w") as output, ThreadPoolExecutor(1) as pool:
            recorder = Recorder(settings, output)
            future = pool.submit(recorder.run_until_stopped)
            try:
                yield
            finally:
                recorder.stop_event.set()
            future.result()

    def inject_random_fault(self, candidates: list[HonestNode]) -> None:
        fault = random.choice(["kill", "kill", "pause", "pause", "old_disk", "empty_disk"])
        # The hostile nodes read the first node's directory.
        if fault.endswith("disk"):
            nodes = [random.choice(candidates[1:])]
        else:
            nodes = random.sample(candidates, random.randint(1, len(candidates)))
        for node in nodes:
            node.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
            node.mark_fault(fault)
        time.sleep(random.uniform(0, 8))
        for node in nodes:
            if fault.endswith("disk"):
                shutil.rmtree(node.data_directory)
                node.mark_fault("disk_replaced")
            if fault == "old_disk":
                link_chain(self._directory / "history", node.data_directory)
            if fault == "pause":
                node.send_signal(signal.SIGCONT)
            else:
                node.start_process()

    def inject_deep_fork(self, seconds: float) -> None:
        """Runs only one half of the nodes for `seconds`, and then only the other half, so that each mines a branch."""
        halves = [self.nodes[::2], self.nodes[1::2]]
        for paused, running in (halves, halves[::-1]):
            for node in paused:
                node.send_signal(signal.SIGSTOP)
                node.mark_fault("pause")
            for node in running:
                node.send_signal(signal.SIGCONT)
            time.sleep(seconds)
        for node in self.nodes:
            node.send_signal(signal.SIGCONT)

    def collect_records(self) -> list[Json]:
        """Restarts the nodes without mining, waits for them to agree, and returns the whole run's records."""
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
            node.start_process(is_mining=False)
        self._wait_for_agreement()
        with self.record_path.open("a") as output:
            for node in self.nodes:
                url, key = node.description["http"], get_key(node.description["peer"])
                disk = inspect_disk(self._executable, node.data_directory, url, key, self._history_height)
                print(json.dumps(disk), file=output)
        return self.read_records()

    def read_records(self) -> list[Json]:
        paths = [self.record_path, *(node.event_path for node in self.nodes)]
        errors = [error for node in self.nodes for error in node.list_errors()]
        return [record for path in paths for record in read_records(path)] + errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `superblock devnet`.")
    parser.add_argument("--executable", type=Path, required=True, help="the superblock command")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the nodes and the record")
    parser.add_argument("--duration", type=float, default=120, help="seconds")
    parser.add_argument("--wallets", type=int, default=48)
    parser.add_argument("--load-rate", type=int, default=100, help="unrecorded syncs a second")
    parser.add_argument("--mining-interval", default="5s", help="of each honest node")
    arguments, flags = parser.parse_known_args()
    with ExitStack() as stack:
        run = LoopbackRun(arguments.executable, arguments.directory, stack, flags, arguments.mining_interval)
        run.start_load(arguments.load_rate, arguments.duration)
        with run.record_clients(arguments.wallets), ThreadPoolExecutor(1) as pool:
            deadline = time.monotonic() + arguments.duration
            wait_until(lambda: all(node.fetch_status()["ready"] for node in run.nodes), "readiness")
            run.inject_deep_fork(arguments.duration / 6)

            def repeat_fault(inject_fault: Callable[[], None]) -> None:
                while time.monotonic() < deadline:
                    time.sleep(random.uniform(0, 6))
                    inject_fault()

            damage = pool.submit(repeat_fault, lambda: random.choice(run.nodes[-2:]).damage_segment())
            repeat_fault(lambda: run.inject_random_fault(run.nodes[:-2]))
            damage.result()
        report = check_run(run.collect_records(), run.network_path, run.history_url, clock_tolerance=0)
    sys.exit(print_report(report, arguments.directory / "violations.json"))


if __name__ == "__main__":
    main()

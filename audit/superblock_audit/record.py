"""Runs wallets, payments and HTTP probes against a network, and records every request and result."""

import argparse
import asyncio
import hashlib
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TextIO

from superblock_verifier.consensus import Network

from .records import REQUEST_ERRORS, SEND_BYTES, Json, encode_payment, fetch_bytes, fetch_json, get_key
from .relay import LinkFault, Relay

PROBE_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 1.0
PROCESS_TIMEOUT_SECONDS = 120
METRIC_PREFIXES = ("superblock_proof_builds", "superblock_tip_changes", "superblock_datagrams")
WALLET_KINDS = (*2 * ("address_book", "one_honest"), "payer", "three_honest", "no_honest", "outnumbered")
# Each link to an honest node gets one of these with `LINK_FAULT_PROBABILITY`.
LINK_FAULTS = (
    *(LinkFault(reply_delay=seconds) for seconds in (0.5, 1.9, 3.3, 6)),
    *(LinkFault(reply_limit=count) for count in (1, 2, 4)),
    LinkFault(blocks_udp=True),
)
LINK_FAULT_PROBABILITY = {
    "address_book": 0.03,
    "payer": 0.03,
    "one_honest": 0.3,
    "three_honest": 0.3,
    "outnumbered": 0.6,
}
SEND_FAULTS = (*4 * (LinkFault(),), LinkFault(reply_limit=0), LinkFault(reply_limit=1))


@dataclass(frozen=True)
class Settings:
    executable: Path
    network_path: Path
    nodes: list[Json]
    offline_states: list[Path]
    wallet_count: int
    payment_interval: float = 0.25


def read_private_key(node: Json) -> bytes:
    """Reads the key file that the command of `node` names."""
    return bytes.fromhex(Path(node["command"][node["command"].index("--key-file") + 1]).read_text())


def run_process(command: list[str], timeout: float) -> Json:
    """Returns the times and the output of `command`. Its exit status is `None` if it was killed at `timeout`."""
    fields: Json = {"start": time.time(), "exit_status": None, "stdout": "", "stderr": ""}
    with suppress(subprocess.TimeoutExpired):
        process = subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
        fields.update(exit_status=process.returncode, stdout=process.stdout, stderr=process.stderr)
    return fields | {"end": time.time()}


async def run_with_roles(command: list[str], relays: list[Relay], network_text: str, network_path: Path) -> Json:
    """Runs `command` with a copy of `network_text` at `network_path`, in which `relays` replace their nodes."""
    async with AsyncExitStack() as stack:
        for relay in relays:
            address = await relay.start_listening(stack)
            network_text = re.sub(f"{get_key(address)}[^\"']*", address, network_text)
        network_path.write_text(network_text)
        return await asyncio.to_thread(run_process, [*command, f"--network={network_path}"], PROCESS_TIMEOUT_SECONDS)


async def run_with_relays(command: list[str], relays: list[Relay], timeout: float) -> Json:
    """Runs `command` with `relays` as its peers, and without monitors."""
    async with AsyncExitStack() as stack:
        flags = [f"--peer={await relay.start_listening(stack)}" for relay in relays]
        return await asyncio.to_thread(run_process, command + flags, timeout)


class Recorder:
    def __init__(self, settings: Settings, output: TextIO) -> None:
        self.stop_event = threading.Event()
        self._wallets_stopped = threading.Event()
        self._settings = settings
        self._output = output
        self._lock = threading.Lock()
        self._relay_loop = asyncio.new_event_loop()
        self._relay_loop.set_default_executor(ThreadPoolExecutor(2 * settings.wallet_count))
        self._id = uuid.uuid4().hex[:8]
        self._honest = [node for node in settings.nodes if node["role"] == "honest"]
        self._hostile = [node for node in settings.nodes if node["role"] == "hostile"]
        self._genesis_hash = Network.read_file(settings.network_path).genesis_hash
        self._private_keys = {get_key(node["peer"]): read_private_key(node) for node in settings.nodes}
        self._transaction_ids: list[str] = []
        self._history_ids: list[str] = []
        self._recorded_ids: set[str] = set()
        self._proven_hashes: set[str] = set()

    def _create_relay(self, peer: str, fault: LinkFault) -> Relay:
        return Relay(peer, fault, self._genesis_hash, self._private_keys[get_key(peer)])

    def run_until_stopped(self) -> None:
        for node in self._settings.nodes:
            status = fetch_json(node["http"] + "/v1/status") if node["role"] == "hostile" else {}
            strategy, variant = status.get("strategy"), status.get("variant")
            self._write_record("peer", node=get_key(node["peer"]), strategy=strategy, variant=variant)
        with tempfile.TemporaryDirectory() as directory:
            tasks: list[Callable[[], None]] = [self._send_payments, self._sample_history]
            tasks += [partial(self._probe_node, node) for node in self._settings.nodes]
            first_wallet_index = len(tasks)
            tasks += [partial(self._run_wallet, index, Path(directory)) for index in range(self._settings.wallet_count)]
            if any(node["role"] == "monitor" for node in self._settings.nodes):
                paths = (Path(directory, f"network-{index}.toml") for index in range(self._settings.wallet_count)[::4])
                tasks += [partial(self._run_monitored_wallet, path) for path in paths]
            with closing(self._relay_loop), ThreadPoolExecutor(len(tasks) + 1) as pool:
                pool.submit(self._relay_loop.run_forever)
                futures = [pool.submit(task) for task in tasks]
                wait(futures[first_wallet_index:])
                self._wallets_stopped.set()
                wait(futures)
                self._relay_loop.call_soon_threadsafe(self._relay_loop.stop)
            for future in futures:
                future.result()

    def _write_record(self, record_type: str, **fields: object) -> None:
        with self._lock:
            print(json.dumps({"type": record_type, "recorder": self._id, **fields}), file=self._output, flush=True)

    def _probe_node(self, node: Json) -> None:
        """Records the node's status twice a second, and an honest one's proof, metrics and block for each tip."""
        key, url, proven_tip = get_key(node["peer"]), node["http"], None
        while not self._wallets_stopped.wait(PROBE_INTERVAL_SECONDS):
            start = time.time()
            try:
                status = fetch_json(url + "/v1/status", timeout=PROBE_TIMEOUT_SECONDS)
                self._write_record(
                    "probe", node=key, start=start, end=time.time(), tip=status["tip"], ready=status["ready"]
                )
                if node["role"] == "honest" and status["tip"] != proven_tip:
                    self._record_proof(key, url)
                    self._record_block(status["tip"]["hash"], [node])
                    proven_tip = status["tip"]
            except REQUEST_ERRORS:
                self._write_record("probe", node=key, start=start, end=time.time(), tip=None, ready=False)

    def _record_proof(self, key: str, url: str) -> None:
        start = time.time()
        data = fetch_bytes(url + "/v1/proof", timeout=PROBE_TIMEOUT_SECONDS)
        digest = hashlib.sha256(data).hexdigest()
        if digest not in self._recorded_ids:
            self._recorded_ids.add(digest)
            self._write_record("proof_file", digest=digest, data=data.hex())
        self._write_record("proof", node=key, start=start, end=time.time(), digest=digest)
        lines = fetch_bytes(url + "/metrics", timeout=PROBE_TIMEOUT_SECONDS).decode().splitlines()
        metrics = dict(line.split() for line in lines if line.startswith(METRIC_PREFIXES))
        self._write_record(
            "metrics", node=key, end=time.time(), **{name: int(value) for name, value in metrics.items()}
        )

    def _send_payments(self) -> None:
        while not self.stop_event.wait(self._settings.payment_interval):
            body = f"payment {uuid.uuid4()}"
            with suppress(*REQUEST_ERRORS):
                url = random.choice(self._honest)["http"] + "/v1/transactions"
                transaction_id = fetch_json(url, encode_payment(body), PROBE_TIMEOUT_SECONDS)["id"]
                self._write_record("payment", id=transaction_id, body=body)
                self._transaction_ids.append(transaction_id)

    def _sample_history(self) -> None:
        """Records random blocks, so that wallets confirm old transactions, which nodes find in an index file."""
        while not self.stop_event.wait(0.5):
            with suppress(*REQUEST_ERRORS):
                url = random.choice(self._honest)["http"]
                tip_height = fetch_json(url + "/v1/status", timeout=PROBE_TIMEOUT_SECONDS)["tip"]["height"]
                # Every 100th generated block has transactions.
                height = random.randrange(0, tip_height + 1, 100)
                block = fetch_json(f"{url}/v1/blocks/{height}", timeout=PROBE_TIMEOUT_SECONDS)
                self._write_record("block", **block)
                self._history_ids += block["transactions"]

    def _run_wallet(self, index: int, directory: Path) -> None:
        """Alternates between one long-lived wallet and single-use wallets that are new or were offline."""
        kind = WALLET_KINDS[index % len(WALLET_KINDS)]
        if kind == "no_honest" and not self._hostile:
            return
        home_nodes = random.sample(self._honest, min(3, len(self._honest)))
        for call_index in itertools.count():
            if self.stop_event.wait(random.uniform(0, 2)):
                return
            if kind == "payer" and call_index % 3 == 0:
                self._send_transaction(directory / f"{self._id}-{index}")
                continue
            honest_count = {"one_honest": 1, "outnumbered": 1, "three_honest": 3, "no_honest": 0}.get(kind)
            honest = self._honest if honest_count is None else home_nodes[:honest_count]
            hostile = self._hostile
            if kind not in ("address_book", "payer", "outnumbered"):
                hostile = random.sample(hostile, min(random.randint(0 if honest else 1, 8 - len(honest)), len(hostile)))
            relays = [self._create_relay(node["peer"], LinkFault()) for node in hostile]
            for node in honest:
                is_faulty = random.random() < LINK_FAULT_PROBABILITY[kind]
                relays.append(
                    self._create_relay(node["peer"], random.choice(LINK_FAULTS) if is_faulty else LinkFault())
                )
            origin = random.choices(["stored", "new", "offline"], [6, 2, 2 if self._settings.offline_states else 0])[0]
            origin = "stored" if kind == "payer" else origin
            wallet = f"{self._id}-{index}" + ("" if origin == "stored" else f"-{call_index}")
            if origin == "offline":
                shutil.copy(random.choice(self._settings.offline_states), directory / wallet)
            self._call_client(directory / wallet, relays, kind, origin)

    def _run_monitored_wallet(self, network_path: Path) -> None:
        """Syncs new wallets with the whole list and its monitors."""
        text = self._settings.network_path.read_text(encoding="utf-8-sig")
        network = tomllib.loads(text)
        monitors = sorted(set(map(get_key, network["roles"]["monitors"])))
        while not self.stop_event.wait(random.uniform(0, 2)):
            relays = [self._create_relay(peer, LinkFault()) for peer in network["peers"]]
            sync = run_with_roles([str(self._settings.executable), "sync", "--json"], relays, text, network_path)
            fields = asyncio.run_coroutine_threadsafe(sync, self._relay_loop).result()
            fields |= {"sync": json.loads(fields.pop("stdout") or "{}"), "monitors": monitors}
            self._write_record("monitored_call", links=[relay.create_record() for relay in relays], **fields)

    def _run_command(
        self, arguments: list[str], state_path: Path, relays: list[Relay], kill_probability: float
    ) -> tuple[Json, Json]:
        """Returns the fields that describe one wallet process and its traffic, and the JSON that it printed."""
        command = [str(self._settings.executable), *arguments]
        command += ["--json", "--network", str(self._settings.network_path), "--state", str(state_path)]
        is_killed = random.random() < kill_probability
        timeout = random.uniform(0, 0.05) if is_killed else PROCESS_TIMEOUT_SECONDS
        fields = asyncio.run_coroutine_threadsafe(run_with_relays(command, relays, timeout), self._relay_loop).result()
        result = json.loads(fields.pop("stdout") or "{}")
        fields["is_killed"] = is_killed and fields["exit_status"] is None
        return fields | {"wallet": state_path.name, "links": [relay.create_record() for relay in relays]}, result

    def _send_transaction(self, state_path: Path) -> None:
        """All links have the same fault, so that a send can also fail before or after its transaction has left."""
        body, path, fault = f"send {uuid.uuid4()}", state_path.with_suffix(".transaction"), random.choice(SEND_FAULTS)
        path.write_bytes(encode_payment(body, SEND_BYTES))
        relays = [self._create_relay(node["peer"], fault) for node in self._honest + self._hostile]
        arguments = ["send", f"--file={path}", "--first-attempt", "--timeout=6s"]
        fields, result = self._run_command(arguments, state_path, relays, 0.2)
        self._write_record("send", body=body, result=result, **fields)

    def _call_client(self, state_path: Path, relays: list[Relay], kind: str, origin: str) -> None:
        transaction_id = None
        if self._transaction_ids and random.random() < 0.3:
            choices = [self._transaction_ids[-20:], self._transaction_ids, self._history_ids, []]
            transaction_id = random.choice(random.choices(choices, [3, 4, 2, 1])[0] or [random.randbytes(32).hex()])
        arguments = ["confirm", "--transaction", transaction_id] if transaction_id else ["sync"]
        arguments += ["--direct-peers", random.choice(["1", "8", "8"])]
        fields, result = self._run_command(arguments, state_path, relays, 0.03)
        sync = result.pop("sync", {}) if transaction_id else result
        fields |= {"transaction_id": transaction_id, "sync": sync, "confirmation": result if transaction_id else None}
        listing = self._run_command(["send", "--list"], state_path, [], 0)[1] if kind == "payer" else {}
        fields["stored_sends"] = listing.get("sends", [])
        self._write_record("call", kind=kind, origin=origin, **fields)
        self._record_adopted_proof(sync)
        if result.get("block"):
            self._record_block(result["block"]["hash"], random.sample(self._honest, len(self._honest)))

    def _record_adopted_proof(self, sync: Json) -> None:
        """Records the proof of a tip that only hostile peers claimed, unless they have replaced it since."""
        claimants = {get_key(peer["peer"]) for peer in sync.get("peers", []) if peer["outcome"] == "agreed"}
        nodes = [node for node in self._hostile if get_key(node["peer"]) in claimants]
        for node in nodes if len(nodes) == len(claimants) else []:
            if sync["tip"]["hash"] not in self._proven_hashes:
                with suppress(*REQUEST_ERRORS):
                    data = fetch_bytes(node["http"] + "/v1/proof")
                    if fetch_json(node["http"] + "/v1/status")["tip"] == sync["tip"]:
                        self._write_record("adopted_proof", hash=sync["tip"]["hash"], data=data.hex())
                        self._proven_hashes.add(sync["tip"]["hash"])

    def _record_block(self, block_hash: str, nodes: list[Json]) -> None:
        for node in nodes:
            if block_hash not in self._recorded_ids:
                with suppress(*REQUEST_ERRORS):
                    block = fetch_json(f"{node['http']}/v1/blocks/{block_hash}", timeout=PROBE_TIMEOUT_SECONDS)
                    self._write_record("block", **block)
                    self._recorded_ids.add(block_hash)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, required=True, help="the superblock command")
    parser.add_argument("--network", type=Path, required=True, help="a network file that lists every node")
    parser.add_argument("--nodes", type=Path, required=True, help="each node as in devnet.json; its key file is read")
    parser.add_argument("--offline-state", type=Path, action="append", default=[], help="an old wallet state file")
    parser.add_argument("--wallets", type=int, default=48, help="concurrent wallets; each makes up to 1 call a second")
    parser.add_argument(
        "--payment-interval", type=float, default=Settings.payment_interval, help="seconds between payments by HTTP"
    )
    parser.add_argument("--duration", type=float, required=True, help="seconds; SIGTERM ends the run earlier")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    nodes = json.loads(arguments.nodes.read_text())["nodes"]
    settings = Settings(
        arguments.executable,
        arguments.network,
        nodes,
        arguments.offline_state,
        arguments.wallets,
        arguments.payment_interval,
    )
    with arguments.output.open("a") as output:
        recorder = Recorder(settings, output)
        for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: recorder.stop_event.set())
        signal.setitimer(signal.ITIMER_REAL, arguments.duration)
        recorder.run_until_stopped()


if __name__ == "__main__":
    main()

"""Starts a node with missing, outdated and damaged index files and proof caches, and checks what it serves."""

import argparse
import itertools
import json
import random
import shutil
import subprocess
import sys
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from superblock_verifier.consensus import Network

from .check import print_report
from .evidence import Report
from .loopback import link_chain, wait_until
from .node_checks import list_proof_headers
from .records import Json, encode_payment, fetch_bytes, fetch_json

HISTORY_HEIGHT = 1_200_000
SAMPLE_COUNT = 15


def flip_bits(data: bytes, offsets: range) -> bytes:
    result = bytearray(data)
    for offset in offsets:
        result[offset] ^= 1 << random.randrange(8)
    return bytes(result)


DAMAGES: dict[str, Callable[[bytes], bytes]] = {
    "intact": lambda data: data,
    "empty": lambda data: b"",
    "truncated": lambda data: data[: random.randrange(len(data))],
    "extended": lambda data: data + random.randbytes(124),
    "one flipped bit": lambda data: flip_bits(data, range(random.randrange(len(data)), len(data), len(data))),
    "flipped footer bit": lambda data: flip_bits(data, range(len(data) - random.randint(1, 40), len(data), 40)),
    # An index file keeps its footer in these, so that the node opens it. A bucket has 124 bytes.
    "flipped bit per bucket": lambda data: flip_bits(data, range(random.randrange(124), len(data) - 1024, 124)),
    "zeroed buckets": lambda data: bytes(len(data) - 1024) + data[-1024:],
    "shifted buckets": lambda data: data[124:-1024] + data[:124] + data[-1024:],
}


def list_derived_files(directory: Path) -> list[Path]:
    return [*directory.glob("*.index"), *directory.glob("proof.cache")]


@dataclass(frozen=True)
class Node:
    peer: str
    url: str

    def fetch_tip(self) -> Json:
        return dict(fetch_json(self.url + "/v1/status")["tip"])

    def fetch_transactions(self, heights: range) -> dict[str, str]:
        """Returns the block hash of each transaction. Reads by height use no index file."""
        blocks = (fetch_json(f"{self.url}/v1/blocks/{height}") for height in heights)
        return {transaction_id: block["hash"] for block in blocks for transaction_id in block["transactions"]}

    def fetch_mined_transactions(self) -> dict[str, str]:
        return self.fetch_transactions(range(HISTORY_HEIGHT + 1, self.fetch_tip()["height"] + 1))


class DerivedFileRun:
    def __init__(self, executable: Path, directory: Path) -> None:
        self._executable, self._directory, self.report = executable, directory, Report()
        self._network_path = directory / "history/network.toml"
        self._run_command("generate", f"--blocks={HISTORY_HEIGHT}", f"--output-directory={directory / 'history'}")

    def _run_command(self, *arguments: str) -> Json:
        process = subprocess.run([self._executable, *arguments, "--json"], capture_output=True, check=False)
        return dict(json.loads(process.stdout))

    @contextmanager
    def _run_node(self, name: str, *flags: str) -> Iterator[Node]:
        command = [str(self._executable), "node", "--json", f"--network={self._network_path}", "--no-discovery"]
        command += [f"--data-directory={self._directory / name}", "--listen=127.0.0.1:0", "--http=127.0.0.1:0", *flags]
        with (
            (self._directory / f"{name}.log").open("a") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
        ):
            try:
                assert process.stdout is not None
                announcement = json.loads(process.stdout.readline())
                node = Node(announcement["peer"], announcement["http"])
                wait_until(lambda: fetch_json(node.url + "/v1/status")["ready"], f"the readiness of {name}", 60)
                yield node
            finally:
                process.kill()

    def _copy_chain(self, source: str, target: str) -> Path:
        return link_chain(self._directory / source, self._directory / target)

    def _mine_branch(self, name: str, interval: str) -> None:
        """Mines full blocks on the history until the node has written an index file and renewed its proof cache."""
        directory = self._copy_chain("history", name)
        with self._run_node(name, "--mine", f"--mining-interval={interval}") as node:

            def send_payments() -> bool:
                for _ in range(4):
                    fetch_json(node.url + "/v1/transactions", encode_payment(str(uuid.uuid4())))
                index_times = [path.stat().st_mtime for path in directory.glob("*.index")]
                return bool(index_times) and (directory / "proof.cache").stat().st_mtime >= max(index_times)

            wait_until(send_payments, f"an index file of {name}")

    def build_chains(self) -> list[str]:
        """Returns the history, two branches with their own index files, and the lighter one after its reorg."""
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._mine_branch, ["lighter", "heavier"], ["600ms", "200ms"]))
        shutil.copytree(self._directory / "lighter", self._directory / "reorganized")
        with self._run_node("heavier") as heavier, self._run_node("reorganized", f"--peer={heavier.peer}") as node:
            wait_until(lambda: node.fetch_tip() == heavier.fetch_tip(), "the reorg")
        return ["history", "lighter", "heavier", "reorganized"]

    def check_combinations(self, names: list[str]) -> None:
        """Gives each chain the derived files of each chain, with each damage, and then none."""
        proofs, transactions = {}, {}
        for name in names:
            self._copy_chain(name, "node")
            with self._run_node("node") as node:
                proofs[name] = fetch_bytes(node.url + "/v1/proof")
                headers = list_proof_headers(Network.read_file(self._network_path), proofs[name].hex())
                self.report.check_promise("proof_verifies", isinstance(headers, list), name)
                old_transactions = node.fetch_transactions(range(0, HISTORY_HEIGHT, 5000))
                transactions[name] = old_transactions | node.fetch_mined_transactions()
        old_ids = list(transactions["history"])
        id_groups = [old_ids] + [list(transactions[name].keys() - old_ids) for name in ("lighter", "heavier")]
        for name, (source, damage) in itertools.product(names, [*itertools.product(names, DAMAGES), ("", "missing")]):
            directory, case = self._copy_chain(name, "node"), {"chain": name, "files": source, "damage": damage}
            for path in list_derived_files(self._directory / source) if source else []:
                (directory / path.name).write_bytes(DAMAGES[damage](path.read_bytes()))
            with self._run_node("node") as node, ThreadPoolExecutor(4) as pool:
                self.report.check_promise("same_proof", fetch_bytes(node.url + "/v1/proof") == proofs[name], case)
                ids = [sample for group in id_groups for sample in random.sample(group, SAMPLE_COUNT)]
                for transaction_id, block in zip(ids, pool.map(partial(self._confirm_payment, node), ids), strict=True):
                    expected = transactions[name].get(transaction_id)
                    promise = "confirmation_not_hidden" if expected else "other_branch_not_confirmed"
                    self.report.check_promise(promise, block == expected, {"id": transaction_id, **case})

    def _confirm_payment(self, node: Node, transaction_id: str) -> str | None:
        flags = [f"--network={self._network_path}", f"--peer={node.peer}", f"--transaction={transaction_id}"]
        result = self._run_command("confirm", *flags)
        assert result["sync"]["tip"], result
        return str(result["block"]["hash"]) if result["block"] else None

    def check_replacement(self) -> None:
        """A node replaces an index file in which a lookup found damage."""
        directory = self._copy_chain("history", "node")
        for path in (self._directory / "history").glob("*.index"):
            (directory / path.name).write_bytes(DAMAGES["flipped bit per bucket"](path.read_bytes()))
        damaged_files = set(directory.glob("*.index"))
        verify_store = partial(self._run_command, "verify-store", f"--data-directory={directory}")
        result = verify_store()
        is_named = any(defect["file_name"].endswith(".index") for defect in result["defects"])
        self.report.check_promise("damage_is_reported", result["status"] == "corrupt" and is_named, str(directory))
        with self._run_node("node") as node:
            self._confirm_payment(node, random.randbytes(32).hex())
            wait_until(lambda: set(directory.glob("*.index")) - damaged_files, "a new index file", 70)
            wait_until(lambda: verify_store()["status"] == "valid", "a valid directory", 10)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, required=True, help="the superblock command")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the nodes")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    run = DerivedFileRun(arguments.executable, arguments.directory)
    run.check_combinations(run.build_chains())
    run.check_replacement()
    sys.exit(print_report(run.report, arguments.directory / "violations.json"))


if __name__ == "__main__":
    main()

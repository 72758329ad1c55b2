"""Runs `superblock send`, `sync --follow` and `confirm` against 24 node processes, over links of 100 ms.

Usage: SUPERBLOCK_EXECUTABLE=PATH PYTHONPATH=tests python benchmarks/measure_sends.py EXPERIMENT HISTORY_DIRECTORY

EXPERIMENT is faults, hung-node, many-ids or commands.
"""

import asyncio
import hashlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Coroutine
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count
from pathlib import Path
from statistics import median
from typing import Any

from link import Link
from support import EXECUTABLE, Devnet, start_devnet, start_process

WALLET_COUNT = 6
FAULT_SECONDS = 180
RECOVERY_SECONDS = 1200
SEND_COUNT = 300
TRANSACTION_DOMAIN = b"\x05"


def get_tip_height(devnet: Devnet) -> int:
    return int(devnet.request_json("/v1/status")["tip"]["height"])


class Wallet:
    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory, self.link = directory, Link()
        # Every status that any output has given for each id.
        self.statuses: dict[str, set[str]] = {}

    async def connect(self, devnet: Devnet) -> None:
        (self.directory / "network.toml").write_text(await self.link.relay_peers(Path(devnet.network_path).read_text()))

    async def run_command(self, *arguments: str, kill_seconds: float | None = None) -> list[Any]:
        """Returns the objects that the command printed before its end or its kill."""
        with tempfile.TemporaryFile() as output:
            command = [EXECUTABLE, *arguments, "--json", "--network", "network.toml", "--state", "state"]
            process = await asyncio.create_subprocess_exec(
                *command, cwd=self.directory, stdout=output, stderr=subprocess.DEVNULL
            )
            try:
                with suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(process.wait(), kill_seconds)
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
            output.seek(0)
            reports = [json.loads(line) for line in output if line.endswith(b"\n")]
        for report in reports:
            for send in [report] if "id" in report else report.get("sends", []):
                self.statuses.setdefault(send["id"], set()).add(send["status"])
        return reports

    async def send_payment(self, timeout_ms: int = 45_000, kill_seconds: float | None = None) -> list[Any]:
        transaction = os.urandom(250)
        self.statuses[hashlib.sha256(TRANSACTION_DOMAIN + transaction).hexdigest()] = set()
        (self.directory / "payment").write_bytes(transaction)
        return await self.run_command(
            "send", "--file", "payment", f"--timeout={timeout_ms}ms", kill_seconds=kill_seconds
        )

    async def send_until(self, end: float) -> None:
        while time.monotonic() < end:
            timeout_ms = random.choice([random.randrange(100, 400), 45_000])
            await self.send_payment(timeout_ms, random.choice([random.uniform(0, 0.4), None, None]))
            await asyncio.sleep(random.random())

    async def follow_until(self, end: float) -> None:
        while time.monotonic() < end:
            await self.run_command("sync", "--follow", "--interval=500ms", kill_seconds=random.uniform(0.1, 8))

    async def interrupt_link_until(self, end: float) -> None:
        while time.monotonic() < end:
            for is_offline, seconds in [(True, 6), (False, 15)]:
                self.link.is_offline = is_offline
                await asyncio.sleep(random.uniform(0.1, seconds))

    async def wait_for_stable_sends(self) -> list[Any]:
        end = time.monotonic() + RECOVERY_SECONDS
        while time.monotonic() < end and (await self.run_command("sync"))[0].get("sends"):
            await asyncio.sleep(2)
        return [send for report in await self.run_command("send", "--list") for send in report["sends"]]


async def inject_node_faults(nodes: list[Any], end: float, processes: ExitStack) -> None:
    """Kills and restarts a third of the nodes, and then replaces 6 or 40 blocks, again and again."""
    reorg_command = [EXECUTABLE, "reorg", "--peer", nodes[0]["peer"], "--data-directory", nodes[0]["data_directory"]]
    for cycle in count(1):
        killed_nodes = random.sample(nodes[1:], len(nodes) // 3)
        for node in killed_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        await asyncio.sleep(3)
        for node in killed_nodes:
            node["pid"] = processes.enter_context(start_process(*node["command"], stderr=subprocess.DEVNULL)).pid
        await asyncio.sleep(12)
        command = [*reorg_command, "--depth", "6" if cycle % 4 else "40"]
        await asyncio.to_thread(subprocess.run, command, stdout=subprocess.DEVNULL)
        if time.monotonic() >= end:
            return


async def check_faults(devnet: Devnet, nodes: list[Any], wallets: list[Wallet]) -> None:
    with ExitStack() as processes:
        end, first_height = time.monotonic() + FAULT_SECONDS, get_tip_height(devnet)
        tasks: list[Coroutine[Any, Any, None]] = [inject_node_faults(nodes, end, processes)]
        for wallet in wallets:
            tasks += [wallet.send_until(end), wallet.follow_until(end), wallet.interrupt_link_until(end)]
        await asyncio.gather(*tasks)
        stored_sends = await asyncio.gather(*(wallet.wait_for_stable_sends() for wallet in wallets))
        mined: dict[str, str] = {}
        for height in range(get_tip_height(devnet), first_height - 100, -1):
            block = devnet.request_json(f"/v1/blocks/{height}")
            mined.update(dict.fromkeys(block["transactions"], block["hash"]))
    statuses = {id: names for wallet in wallets for id, names in wallet.statuses.items()}
    confirmed = {send["id"]: send["block"]["hash"] for sends in stored_sends for send in sends if send["is_stable"]}
    mined = {id: block for id, block in mined.items() if id in statuses}
    violations = {
        "mined, but reported as not sent": sum("not_accepted" in statuses.get(id, ()) for id in mined),
        "mined, but not confirmed in that block": len(mined.items() - confirmed.items()),
        "stored, but not mined": sum(send["id"] not in mined for sends in stored_sends for send in sends),
    }
    print(
        f"{len(statuses)} sends, {len(mined)} mined;",
        dict(Counter(name for names in statuses.values() for name in names)),
    )
    print(violations)
    sys.exit(any(violations.values()))


async def measure_hung_node(process_id: int, wallet: Wallet) -> None:
    os.kill(process_id, signal.SIGSTOP)
    try:
        reports = [(await wallet.send_payment())[0] for _ in range(SEND_COUNT)]
    finally:
        os.kill(process_id, signal.SIGCONT)
    assert all(report["accepted_peer_count"] >= 5 for report in reports)
    times = sorted(report["elapsed_ms"] for report in reports)
    print(f"median {times[SEND_COUNT // 2]:.0f} ms, p99 {times[SEND_COUNT * 99 // 100]:.0f} ms, max {times[-1]:.0f} ms")


async def measure_many_ids(devnet: Devnet, wallet: Wallet) -> None:
    heights = random.sample(range(100, get_tip_height(devnet) + 1, 100), 5000)
    ids = [devnet.request_json(f"/v1/blocks/{height}")["transactions"][0] for height in heights]
    await wallet.run_command("sync")
    for id_count in [200, 1000, 5000] * 3:
        (report,) = await wallet.run_command("confirm", "--transaction", *random.sample(ids, id_count))
        print(
            f"{id_count} ids: {report['status']}, {report['byte_count']} bytes, {report['sync']['elapsed_ms']:.0f} ms"
        )


async def measure_commands(devnet: Devnet, wallet: Wallet) -> None:
    """The times include the start of each process."""
    transaction_id = devnet.request_json("/v1/blocks/100")["transactions"][0]
    for name, run_command in [
        ("sync", partial(wallet.run_command, "sync")),
        ("confirm", partial(wallet.run_command, "confirm", "--transaction", transaction_id)),
        ("send", partial(wallet.send_payment)),
    ]:
        times = []
        for _ in range(21):
            start = time.monotonic()
            (report,) = await run_command()
            times.append(time.monotonic() - start)
            assert report["status"] in ("verified", "confirmed", "accepted"), report
        print(f"{name}: first {times[0]:.2f} s, then median {median(times[1:]):.2f} s, max {max(times[1:]):.2f} s")


async def run_experiment(name: str, history_directory: str, directory: Path) -> None:
    mining_flag = "--mining-interval=1s" if name == "faults" else "--no-mine"
    with start_devnet(directory / "net", "--history-directory", history_directory, "--nodes=24", mining_flag) as devnet:
        nodes = json.loads((directory / "net/devnet.json").read_text())["nodes"]
        wallets = [Wallet(directory / str(index)) for index in range(WALLET_COUNT)]
        await asyncio.gather(*(wallet.connect(devnet) for wallet in wallets))
        match name:
            case "faults":
                await check_faults(devnet, nodes, wallets)
            case "hung-node":
                await measure_hung_node(nodes[0]["pid"], wallets[0])
            case "many-ids":
                await measure_many_ids(devnet, wallets[0])
            case "commands":
                await measure_commands(devnet, wallets[0])
            case _:
                sys.exit(__doc__)


with tempfile.TemporaryDirectory() as temporary_directory:
    asyncio.run(run_experiment(sys.argv[1], sys.argv[2], Path(temporary_directory)))

"""Measures syncs, payments and following through each binding. scripts/measure-payments runs it.

Usage: measure_payments.py HISTORY_DIRECTORY
"""

import asyncio
import random
import statistics
import sys
import tempfile
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from itertools import islice
from pathlib import Path

from link import Link
from support import Devnet, build_command, start_devnet

LANGUAGES = ["python", "kotlin", "swift"]
CALL_COUNT = 20
FOLLOW_SECONDS = 120
BLOCK_COUNT = 10


class Phone:
    def __init__(self, link: Link, process: asyncio.subprocess.Process) -> None:
        self.link, self.process = link, process

    async def read_words(self) -> list[bytes]:
        assert self.process.stdout
        return (await self.process.stdout.readline()).split()


@asynccontextmanager
async def start_phone(devnet: Devnet, language: str, mode: str, ids: list[str]) -> AsyncIterator[Phone]:
    with tempfile.TemporaryDirectory() as directory:
        link, network_path = Link(), Path(directory, "network.toml")
        network_path.write_text(await link.relay_peers(Path(devnet.network_path).read_text()))
        command = [*build_command(language, "Measure"), mode, str(network_path), f"{directory}/state", *ids]
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
        try:
            yield Phone(link, process)
        finally:
            process.kill()
            await process.wait()


async def measure_calls(devnet: Devnet, language: str, mode: str, name: str, ids: list[str]) -> None:
    durations, sizes = [], []
    async with start_phone(devnet, language, mode, ids) as phone:
        assert phone.process.stdin
        for _ in range(1 + CALL_COUNT):
            phone.link.byte_count = 0
            phone.process.stdin.write(f"{random.randbytes(125).hex()}\n".encode())
            success_count, seconds = await phone.read_words()
            assert int(success_count) >= {"sync": 1, "send": 5, "confirm": len(ids)}[mode]
            await asyncio.sleep(0.3)
            durations.append(float(seconds))
            sizes.append(phone.link.byte_count / 1000)
    print(
        f"{language}, {name}: new phone {durations[0]:.2f} s, {sizes[0]:.0f} KB;",
        f"then median {statistics.median(durations[1:]):.2f} s, {statistics.median(sizes[1:]):.0f} KB;",
        f"maximum {max(durations[1:]):.2f} s, {max(sizes[1:]):.0f} KB",
    )


async def measure_idle(devnet: Devnet, language: str, is_offline: bool) -> None:
    async with start_phone(devnet, language, "follow", []) as phone:
        assert await phone.read_words() != [b"0"]
        phone.link.byte_count, phone.link.is_offline = 0, is_offline
        await asyncio.sleep(FOLLOW_SECONDS)
        rate = phone.link.byte_count / 1000 / (FOLLOW_SECONDS / 60)
        print(f"{language}, following {'offline' if is_offline else 'idle'}: {rate:.1f} KB a minute")


async def measure_pending(devnet: Devnet, language: str) -> None:
    async with start_phone(devnet, language, "follow", [f"{index:064x}" for index in range(20)]) as phone:
        height = first_height = int((await phone.read_words())[0])
        assert first_height > 0
        phone.link.byte_count = 0
        while height < first_height + BLOCK_COUNT:
            height = int((await phone.read_words())[0])
        size = phone.link.byte_count / 1000 / (height - first_height)
        print(f"{language}, following 20 pending payments: {size:.1f} KB per block")


def list_payments(devnet: Devnet, heights: Iterable[int], count: int) -> list[str]:
    """Returns the first transactions of the first `count` blocks at `heights` that have any."""
    blocks = (devnet.request_json(f"/v1/blocks/{height}")["transactions"] for height in heights)
    ids = list(islice((transactions[0] for transactions in blocks if transactions), count))
    assert len(ids) == count, f"expected {count} payments, found {len(ids)}"
    return ids


async def measure_all(directory: Path, history_directory: str) -> None:
    with start_devnet(directory, "--history-directory", history_directory, "--no-mine") as devnet:
        heights = range(devnet.request_json("/v1/status")["tip"]["height"], 0, -1)
        shuffled_heights = random.Random(1).sample(heights, len(heights))
        for call in [
            ("sync", "sync", list[str]()),
            ("send", "sending 250 bytes", []),
            ("confirm", "one payment", list_payments(devnet, heights, 1)),
            ("confirm", "the newest payments of 20 blocks", list_payments(devnet, heights, 20)),
            ("confirm", "200 payments across the history", list_payments(devnet, shuffled_heights, 200)),
        ]:
            await asyncio.gather(*(measure_calls(devnet, language, *call) for language in LANGUAGES))
        cases = [(language, is_offline) for language in LANGUAGES for is_offline in (False, True)]
        await asyncio.gather(*(measure_idle(devnet, *case) for case in cases))
    with start_devnet(directory, "--history-directory", history_directory, "--mining-interval", "15s") as devnet:
        await asyncio.gather(*(measure_pending(devnet, language) for language in LANGUAGES))


with tempfile.TemporaryDirectory() as devnet_directory:
    asyncio.run(measure_all(Path(devnet_directory), sys.argv[1]))

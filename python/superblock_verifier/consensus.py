"""The sections "The network file", "Blocks" and "Checks"."""

import hashlib
import tomllib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Self

ZERO = bytes(32)
GENESIS_LEVEL = 255
MAXIMUM_COORDINATE = 2**40
MAXIMUM_DIFFICULTY = 2**87


class InvalidProofError(Exception):
    """A proof violates the rule named `rule`."""

    def __init__(self, rule: str, detail: str) -> None:
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


def compute_hash(domain: int, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([domain]) + b"".join(parts)).digest()


@dataclass(frozen=True)
class Header:
    height: int
    timestamp: int
    parent_timestamp: int
    work: int
    nonce: int

    def compute_hash(self, interlink_root: bytes) -> bytes:
        coordinates = (value.to_bytes(8) for value in (self.height, self.timestamp, self.parent_timestamp))
        return compute_hash(0, interlink_root, *coordinates, self.work.to_bytes(16), self.nonce.to_bytes(8))


@dataclass(frozen=True)
class Network:
    name: str
    genesis_timestamp: int
    block_interval: int
    half_life: int
    initial_difficulty: int
    minimum_difficulty: int
    m: int
    k: int

    @classmethod
    def parse_parameters(cls, table: dict[str, Any]) -> Self:
        return cls(name=table["name"], **{key: int(value) for key, value in table.items() if key != "name"})

    @classmethod
    def read_file(cls, path: Path) -> Self:
        return cls.parse_parameters(tomllib.loads(path.read_text(encoding="utf-8-sig"))["parameters"])

    @property
    def maximum_step(self) -> int:
        return 10 * self.block_interval

    @property
    def genesis_header(self) -> Header:
        return Header(0, self.genesis_timestamp, self.genesis_timestamp, 0, 0)

    @cached_property
    def genesis_hash(self) -> bytes:
        payload_root = compute_hash(
            7,
            *(value.to_bytes(8) for value in (self.genesis_timestamp, self.block_interval, self.half_life)),
            *(value.to_bytes(16) for value in (self.initial_difficulty, self.minimum_difficulty)),
            *(value.to_bytes(4) for value in (self.m, self.k)),
            self.name.encode(),
        )
        return self.genesis_header.compute_hash(compute_hash(1, payload_root, ZERO))

    def compute_difficulty(self, height: int, time: int) -> int:
        lead = (height - 1) * self.block_interval + self.genesis_timestamp - time
        period = self.half_life * self.block_interval
        f = lead % period * 2**16 // period
        factor = 2**16 + (195766423245049 * f + 971821376 * f**2 + 5127 * f**3 + 2**47) // 2**48
        exponent = max(-128, min(lead // period - 16, 128))
        value = self.initial_difficulty * factor << max(exponent, 0) >> max(-exponent, 0)
        return max(self.minimum_difficulty, min(value, MAXIMUM_DIFFICULTY))

    def compute_block_work(self, header: Header) -> int:
        return self.compute_difficulty(header.height, header.parent_timestamp) if header.height else 0

    def is_puzzle_solved(self, header: Header, block_hash: bytes) -> bool:
        return int.from_bytes(block_hash[:16]) * self.compute_block_work(header) < 2**128

    def compute_level(self, block_hash: bytes) -> int:
        if block_hash == self.genesis_hash:
            return GENESIS_LEVEL
        return max(128 - (int.from_bytes(block_hash[:16]) * self.minimum_difficulty).bit_length(), 0)

    def compute_level_work(self, level: int) -> int:
        return min(self.minimum_difficulty << level, 2**128 - 1)

    def build_next_interlink(self, block_hash: bytes, interlink: Iterable[bytes]) -> list[bytes]:
        level = self.compute_level(block_hash)
        return [block_hash, *(entry for entry in interlink if self.compute_level(entry) > level)]

    def absorb_entries(self, witness: bytes, tag: int, entries: Iterable[bytes]) -> bytes:
        for entry in entries:
            witness = compute_hash(2, bytes([tag]), witness, entry)
            tag = min(self.compute_level(entry) + 1, 255)
        return witness

    def check_header(self, header: Header, block_hash: bytes) -> None:
        """Checks a header after genesis."""
        if not 0 < header.height <= MAXIMUM_COORDINATE or header.timestamp > MAXIMUM_COORDINATE:
            raise InvalidProofError("range", f"the height is 0, or the height or timestamp exceeds 2^40, in {header}")
        if not 1 <= header.timestamp - header.parent_timestamp <= self.maximum_step:
            raise InvalidProofError("timestamp step", f"not in 1..{self.maximum_step} in {header}")
        if not self.is_puzzle_solved(header, block_hash):
            raise InvalidProofError("puzzle", f"hash {block_hash.hex()} does not meet the difficulty of {header}")

    def check_pair(self, older: Header, newer: Header) -> None:
        omitted_count = newer.height - older.height - 1
        if omitted_count < 0:
            raise InvalidProofError("height order", f"height {newer.height} follows {older.height}")
        elapsed_time = newer.parent_timestamp - older.timestamp
        if not omitted_count <= elapsed_time <= omitted_count * self.maximum_step:
            raise InvalidProofError("elapsed time", f"{omitted_count} blocks take {elapsed_time} s before {newer}")
        work, minimum_work = newer.work - older.work, self.compute_minimum_work(older, newer)
        if work < minimum_work or (omitted_count == 0 and work != minimum_work):
            raise InvalidProofError("work", f"{newer} adds {work}, and the bound is {minimum_work}")

    def compute_minimum_work(self, older: Header, newer: Header) -> int:
        """Returns the lower bound on `newer.work - older.work`."""
        omitted_count = newer.height - older.height - 1
        backward_sum = self._compute_lower_sum(
            omitted_count,
            self.half_life // 4,
            lambda i: self.compute_difficulty(newer.height - 1 - i, newer.parent_timestamp),
        )
        forward_sum = self._compute_lower_sum(
            omitted_count,
            self.half_life // 36,
            lambda i: self.compute_difficulty(older.height + 1 + i, older.timestamp + i * self.maximum_step),
        )
        return self.compute_block_work(newer) + max(backward_sum, forward_sum)

    def _compute_lower_sum(self, term_count: int, step: int, compute_term: Callable[[int], int]) -> int:
        total = start = round_number = 0
        while start < term_count:
            round_number += 1
            end = term_count if round_number == 32 else min(term_count, start + max(step, 1))
            term = compute_term(end - 1)
            if term == self.minimum_difficulty:
                end = term_count
            total += term * (end - start)
            start = end
        return total

"""The section "Proofs": verification of a file, and comparison of two proofs."""

from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

from .consensus import GENESIS_LEVEL, Header, InvalidProofError, Network
from .encoding import Record, decode_file


@dataclass(frozen=True)
class ProofHeader:
    header: Header
    hash: bytes
    level: int
    tag: int


@dataclass(frozen=True)
class Score:
    """The best level after a fork point. The score's value is `min(weight, committed_work)`."""

    level: int
    count: int
    weight: int
    committed_work: int


@dataclass(frozen=True)
class Comparison:
    fork_point: ProofHeader
    fork_level: int
    leader: Score
    rival: Score


def expand_record(network: Network, previous: Header, record: Record) -> Header:
    height = previous.height + record.height_gap
    parent_timestamp = previous.timestamp + record.time_gap
    timestamp = parent_timestamp + record.timestamp_step
    work = previous.work + (record.work_gap if record.tag else network.compute_difficulty(height, parent_timestamp))
    if max(height, timestamp) >= 2**64 or work >= 2**128:
        raise InvalidProofError("overflow", f"height {height}, timestamp {timestamp} or work {work} exceeds its field")
    return Header(height, timestamp, parent_timestamp, work, record.nonce)


def compute_windows(network: Network, levels: list[int]) -> list[int]:
    """Returns the window of each header after genesis. `levels` and the result are oldest first."""
    m = network.m
    remaining = max(network.k + 1 - m, 0)
    window = 0
    counts: Counter[int] = Counter()
    windows = []
    for level in reversed(levels):
        if remaining > 0:
            remaining -= 1
        else:
            counts.update(range(window, level + 1))
            while counts[window] >= 3 * m or (counts[window] >= 2 * m and counts[window + 1] >= m):
                window += 1
        windows.append(window)
    return windows[::-1]


def verify_file(network: Network, data: bytes) -> list[ProofHeader]:
    """Returns the headers from genesis to the tip, or raises `InvalidProofError`."""
    proof = [ProofHeader(network.genesis_header, network.genesis_hash, GENESIS_LEVEL, 0)]
    entries = [network.genesis_hash]
    for record in decode_file(network, data):
        previous = proof[-1].header
        header = expand_record(network, previous, record)
        block_hash = header.compute_hash(network.absorb_entries(record.witness, record.tag, entries))
        network.check_header(header, block_hash)
        network.check_pair(previous, header)
        if (record.tag == 0) != (record.height_gap == 1):
            raise InvalidProofError("parent tag", f"{header} follows its parent and has tag {record.tag}")
        entries = network.build_next_interlink(block_hash, entries)
        proof.append(ProofHeader(header, block_hash, network.compute_level(block_hash), record.tag))

    windows = compute_windows(network, [entry.level for entry in proof[1:]])
    for (older, newer), window in reversed(list(zip(pairwise(proof), windows, strict=True))):
        if newer.tag > window:
            raise InvalidProofError("omitted superblock", f"{newer.header} has tag {newer.tag} and window {window}")
        if window > older.level:
            raise InvalidProofError("extra header", f"{older.header} has level {older.level} in window {window}")
    return proof


def compute_score(network: Network, proof: list[ProofHeader], fork_point: Header) -> Score:
    headers = [entry for entry in proof if entry.header.height > fork_point.height]
    scores = []
    for level in range(max((entry.level for entry in headers), default=0) + 1):
        block_works = [network.compute_block_work(entry.header) for entry in headers if entry.level >= level]
        if level == 0 or len(block_works) >= network.m:
            weight = sum(max(network.compute_level_work(level), work) for work in block_works)
            scores.append(Score(level, len(block_works), weight, proof[-1].header.work - fork_point.work))
    return max(scores, key=lambda score: score.weight)


def compare_proofs(network: Network, leader: list[ProofHeader], rival: list[ProofHeader]) -> Comparison:
    """Compares two verified proofs. The tip of `leader` has at least the work of the tip of `rival`."""
    rival_hashes = {entry.hash for entry in rival}
    fork_point = next(entry for entry in reversed(leader) if entry.hash in rival_hashes)
    return Comparison(
        fork_point,
        max((entry.tag for entry in leader if entry.header.height > fork_point.header.height), default=0),
        compute_score(network, leader, fork_point.header),
        compute_score(network, rival, fork_point.header),
    )

"""Encodes and re-mines proofs. A witness is opaque, so a proof can be mined without its omitted blocks."""

from dataclasses import dataclass, replace
from itertools import count

from superblock_verifier.consensus import Network
from superblock_verifier.encoding import MAGIC_AND_VERSION, Record, encode_varint
from superblock_verifier.proof import expand_record


def encode_file(network: Network, records: list[Record], padded_index: int = -1, body_suffix: bytes = b"") -> bytes:
    """Encodes `records`. The integer with the index `padded_index`, counted from the body, gets an extra byte."""
    indices = count()

    def encode_integers(*values: int) -> bytes:
        return b"".join(encode_varint(value, next(indices) == padded_index) for value in values)

    body = b""
    for record in records:
        gaps = (record.height_gap, record.time_gap, record.work_gap) if record.tag else ()
        body += bytes([record.tag]) + encode_integers(*gaps, record.timestamp_step, record.nonce) + record.witness
    body += body_suffix
    segment_fields = encode_integers(0, 0, network.genesis_timestamp, 0, len(records), len(body))
    return MAGIC_AND_VERSION + network.genesis_hash + segment_fields + body


def count_integers(records: list[Record]) -> int:
    return 6 + sum(5 if record.tag else 2 for record in records)


@dataclass(frozen=True)
class Template:
    """A header to mine. `work_surplus` is its work gap minus the lower bound of `check_pair`."""

    record: Record
    level: int
    work_surplus: int = 0
    is_solved: bool = True


def mine_file(network: Network, templates: list[Template]) -> bytes:
    """Mines each header at its template's level, which the header's difficulty must permit."""
    previous, entries, records = network.genesis_header, [network.genesis_hash], []
    for template in templates:
        record = template.record
        minimum_work = network.compute_minimum_work(previous, expand_record(network, previous, record))
        record = replace(record, work_gap=minimum_work + template.work_surplus)
        header = expand_record(network, previous, record)
        interlink_root = network.absorb_entries(record.witness, record.tag, entries)
        for nonce in range(1_000_000):
            previous = replace(header, nonce=nonce)
            block_hash = previous.compute_hash(interlink_root)
            has_level = network.compute_level(block_hash) == template.level or not template.is_solved
            if has_level and network.is_puzzle_solved(previous, block_hash) == template.is_solved:
                break
        else:
            raise AssertionError(f"no nonce gives {header} the level {template.level}")
        entries = network.build_next_interlink(block_hash, entries)
        records.append(replace(record, nonce=nonce))
    return encode_file(network, records)

"""The Python verifier and `superblock verify` agree on valid, mutated and re-mined proofs."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import combinations
from pathlib import Path
from random import Random

import pytest
from executable import assert_same_comparison, assert_same_verdict, fetch_proofs
from forgery import Template, count_integers, encode_file, mine_file
from test_vectors import NETWORK, VECTORS

from superblock_verifier.consensus import MAXIMUM_COORDINATE, Network
from superblock_verifier.encoding import Record, decode_file
from superblock_verifier.proof import compute_windows, verify_file

VECTOR_FILES = [bytes.fromhex(vector["file"]) for vector in VECTORS["proofs"]]


@pytest.mark.parametrize(
    ("generate_options", "fork_depth", "strategy"),
    [
        ("--blocks=20", 5, "private-fork"),
        ("--blocks=300 -m1 -k1 --name=réseau", 100, "private-fork"),
        ("--blocks=3000 -m3 -k5", 500, "superblock-fork"),
        ("--blocks=5000 -m8 -k2 --block-interval=1s --hash-rate=0.5:4,0.5:400", 3000, "private-fork"),
        ("--blocks=5000 -m4 -k40 --hash-rate=0.5:400,0.5:4", 20, "close-race"),
        ("--blocks=30000", 5000, "superblock-fork"),
    ],
)
def test_served_proofs(tmp_path: Path, generate_options: str, fork_depth: int, strategy: str) -> None:
    devnet_options = f"--nodes=2 --hostile=1 --fork-depth={fork_depth} --strategy={strategy}"
    network, files = fetch_proofs(tmp_path, generate_options, devnet_options)
    for data in files:
        assert assert_same_verdict(tmp_path, network, data) is None
        assert encode_file(network, decode_file(network, data)) == data
    assert_same_comparison(tmp_path, network, *files)


def test_comparison_of_one_chain(tmp_path: Path) -> None:
    for files in combinations(VECTOR_FILES, 2):
        assert_same_comparison(tmp_path, NETWORK, *files)


def generate_mutations(data: bytes, random: Random) -> Iterator[bytes]:
    records = decode_file(NETWORK, data)
    # Bit flips cover the fields before the first witness, the tip, and a sample of the rest.
    bit_count = 8 * len(data)
    for bit in [*range(8 * 54), *range(bit_count - 8 * 36, bit_count), *random.sample(range(bit_count), 1400)]:
        yield (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")
    for length in [*range(50), *random.sample(range(len(data)), 100)]:
        yield data[:length]
    yield data + b"\0"
    yield encode_file(NETWORK, records, body_suffix=b"\0")
    for index in range(count_integers(records)):
        yield encode_file(NETWORK, records, padded_index=index)
    for index, record in enumerate(records):
        before, after = records[:index], records[index + 1 :]
        variants = [before, after, before + after, [*before, random.choice(records), record, *after]]
        variants.append([*before, *after[:1], record, *after[1:]])
        for field, value in [("height_gap", 2**64 - 1), ("time_gap", 2**64 - 1), ("work_gap", 2**128 - 1)]:
            variants.append([*before, replace(record, **{field: value}), *after])
            variants.append([*before, replace(record, **{field: value + 1}), *after])
        variants.append([*before, replace(record, nonce=record.nonce + 2**64), *after])
        for variant in variants:
            yield encode_file(NETWORK, variant)


def test_mutated_proofs(tmp_path: Path) -> None:
    mutations = dict.fromkeys(generate_mutations(VECTOR_FILES[-1], Random(1)))
    rules = [assert_same_verdict(tmp_path, NETWORK, data) for data in mutations]
    print(f"{len(rules)} mutations, {rules.count(None)} valid, {rules.count('puzzle')} fail the puzzle")
    assert {None, "encoding", "network", "anchor", "overflow", "puzzle", "omitted superblock"} <= set(rules)


def generate_edits(network: Network, template: Template, window: int) -> Iterator[tuple[str | None, Template]]:
    """Yields edits on both sides of each limit, each with the rule that it violates."""

    def edit_record(**fields: int) -> Template:
        return replace(template, record=replace(template.record, **fields))

    yield "puzzle", replace(template, is_solved=False)
    for rule, step in [("timestamp step", 0), (None, 1), (None, network.maximum_step)]:
        yield rule, edit_record(timestamp_step=step)
    yield "timestamp step", edit_record(timestamp_step=network.maximum_step + 1)
    if window > 0:
        yield "parent tag", edit_record(tag=window, height_gap=1, time_gap=0)
        yield None, edit_record(tag=window, height_gap=2, time_gap=1)
    yield "omitted superblock", edit_record(tag=window + 1, height_gap=2, time_gap=1)
    if template.record.tag > 0:
        omitted_count = template.record.height_gap - 1
        yield "work", replace(template, work_surplus=-1)
        yield None, replace(template, work_surplus=2**100)
        yield "elapsed time", edit_record(time_gap=omitted_count - 1)
        yield None, edit_record(time_gap=omitted_count)
        yield None, edit_record(time_gap=omitted_count * network.maximum_step)
        yield "elapsed time", edit_record(time_gap=omitted_count * network.maximum_step + 1)


def build_short_templates() -> list[Template]:
    """Returns a valid proof for m = k = 2 whose levels are cheap to mine and possible at difficulty 4 or less."""
    levels = [3, 4, 3, 2, 3, 2, 2, 1, 1, 1]
    windows = compute_windows(NETWORK, levels)
    assert max(windows) >= 2
    records = [Record(window, *((3, 120) if window else (1, 0)), 0, 60, 0, bytes(32)) for window in windows]
    return list(map(Template, records, levels))


def test_remined_proofs_that_violate_one_rule(tmp_path: Path) -> None:
    templates = build_short_templates()
    windows = compute_windows(NETWORK, [template.level for template in templates])
    cases = [(None, templates)]
    for index, (template, window) in enumerate(zip(templates, windows, strict=True)):
        before, after = templates[:index], templates[index + 1 :]
        cases += [(rule, [*before, edit, *after]) for rule, edit in generate_edits(NETWORK, template, window)]
        if window > 1:
            extra = Template(replace(template.record, tag=0, height_gap=1, time_gap=0), window - 1)
            cases.append(("extra header", [*before, extra, template, *after]))
            repeated = replace(template, record=replace(template.record, height_gap=0, time_gap=0))
            cases.append(("height order" if index else "range", [*before, repeated, *after]))
    for expected_rule, case in cases:
        assert assert_same_verdict(tmp_path, NETWORK, mine_file(NETWORK, case)) == expected_rule, case
    print(f"{len(cases)} re-mined proofs")


@pytest.mark.parametrize(("excess", "expected_rule"), [(0, None), (1, "range")])
def test_timestamp_limit(tmp_path: Path, excess: int, expected_rule: str | None) -> None:
    templates = build_short_templates()
    duration = sum(template.record.time_gap + template.record.timestamp_step for template in templates)
    network = replace(NETWORK, genesis_timestamp=MAXIMUM_COORDINATE - duration + excess)
    assert assert_same_verdict(tmp_path, network, mine_file(network, templates)) == expected_rule


@pytest.mark.parametrize("half_life", [1, 3, 36, 288, 5000])
def test_work_bound_of_long_gaps(tmp_path: Path, half_life: int) -> None:
    """Both verifiers compute the same bound: it is accepted, and one unit less is rejected."""
    random = Random(half_life)
    network = replace(NETWORK, half_life=half_life, initial_difficulty=64, minimum_difficulty=random.choice([1, 3]))
    first, *rest = [replace(template, level=template.level + 5) for template in build_short_templates()]
    for _ in range(4):
        omitted_count = random.randrange(1, 12 * half_life)
        delay = random.randrange(min(2 * half_life, 9 * omitted_count) * network.block_interval)
        time_gap = omitted_count * network.block_interval + delay
        record = replace(first.record, height_gap=omitted_count + 1, time_gap=time_gap)
        for surplus, expected_rule in [(0, None), (-1, "work")]:
            data = mine_file(network, [Template(record, first.level, surplus), *rest])
            assert assert_same_verdict(tmp_path, network, data) == expected_rule


def test_comparison_of_remined_forks(tmp_path: Path) -> None:
    """The forks start at each header, with equal, higher and much higher committed work."""
    templates = build_short_templates()
    base = mine_file(NETWORK, templates)
    for index, template in enumerate(templates):
        for surplus in (0, 1, 1000):
            edit = Template(replace(template.record, witness=b"\1" * 32), template.level, surplus)
            fork = mine_file(NETWORK, [*templates[:index], edit, *templates[index + 1 :]])
            assert verify_file(NETWORK, fork)[-1].hash != verify_file(NETWORK, base)[-1].hash
            assert_same_comparison(tmp_path, NETWORK, base, fork)
            assert_same_comparison(tmp_path, NETWORK, fork, base)

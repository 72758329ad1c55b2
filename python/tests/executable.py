"""Runs the `superblock` executable as a black box, and compares its results with the Python verifier's."""

import json
import os
import subprocess
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

from superblock_verifier.consensus import InvalidProofError, Network
from superblock_verifier.proof import ProofHeader, Score, compare_proofs, verify_file

EXECUTABLE = os.environ.get("SUPERBLOCK_EXECUTABLE", Path(__file__).parents[2] / "target/debug/superblock")
TIMEOUT_SECONDS = 300


def fetch_proofs(directory: Path, generate_options: str, devnet_options: str) -> tuple[Network, list[bytes]]:
    """Generates a history that ends now, and returns the proof of each node of a devnet that serves it."""
    command = [EXECUTABLE, "generate", "--output-directory=history"]
    subprocess.run([*command, *generate_options.split()], cwd=directory, check=True, capture_output=True)
    command = [EXECUTABLE, "devnet", "--directory=net", "--history-directory=history", "--no-mine"]
    with subprocess.Popen([*command, *devnet_options.split()], cwd=directory) as devnet:
        try:
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while not (directory / "net/devnet.json").exists():
                assert devnet.poll() is None and time.monotonic() < deadline, "the devnet did not become ready"
                time.sleep(0.05)
            nodes = json.loads((directory / "net/devnet.json").read_text())["nodes"]
            opener = build_opener(ProxyHandler({}))
            files = [opener.open(node["http"] + "/v1/proof", timeout=TIMEOUT_SECONDS).read() for node in nodes]
        finally:
            devnet.terminate()
    return Network.read_file(directory / "net/network.toml"), files


def run_verify(directory: Path, network: Network, *files: bytes) -> dict[str, Any]:
    parameters = "".join(
        f"{key} = {json.dumps(str(value) if key.endswith('difficulty') else value, ensure_ascii=False)}\n"
        for key, value in asdict(network).items()
    )
    (directory / "network.toml").write_text(
        f'format_version = 1\ngenesis_hash = "{network.genesis_hash.hex()}"\nminimum_work = "0"\npeers = []\n'
        f"[parameters]\n{parameters}",
        encoding="utf-8",
    )
    for index, data in enumerate(files):
        (directory / str(index)).write_bytes(data)
    command = [EXECUTABLE, "verify", "--json", "--network=network.toml", *map(str, range(len(files)))]
    result = subprocess.run(command, cwd=directory, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode in (0, 1, 3), result.stderr
    return json.loads(result.stdout or result.stderr)


def format_reference(entry: ProofHeader) -> dict[str, Any]:
    return {"hash": entry.hash.hex(), "height": entry.header.height, "work": str(entry.header.work)}


def format_score(score: Score) -> dict[str, Any]:
    return asdict(score) | {"weight": str(score.weight), "committed_work": str(score.committed_work)}


def assert_same_verdict(directory: Path, network: Network, data: bytes) -> str | None:
    """Returns the rule that `data` violates, or `None` if both verifiers accept it."""
    report = run_verify(directory, network, data)
    try:
        proof = verify_file(network, data)
    except InvalidProofError as error:
        assert report.get("error", "").startswith("cannot verify 0:"), f"only Python rejects {data.hex()}: {error}"
        return error.rule
    assert "error" not in report, f"only Python accepts {data.hex()}"
    assert report["proofs"][0]["tip"] == format_reference(proof[-1])
    assert report["proofs"][0]["header_count"] == len(proof)
    return None


def assert_same_comparison(directory: Path, network: Network, *files: bytes) -> None:
    proofs = [verify_file(network, data) for data in files]
    leader, rival = sorted(proofs, key=lambda proof: -proof[-1].header.work)
    comparison = compare_proofs(network, leader, rival)
    leader_report, rival_report = run_verify(directory, network, *files)["proofs"]
    assert leader_report["tip"] == format_reference(leader[-1])
    expected_report = {
        "fork_point": format_reference(comparison.fork_point),
        "fork_level": comparison.fork_level,
        "leader": format_score(comparison.leader),
        "rival": format_score(comparison.rival),
    }
    assert {key: rival_report["comparison"][key] for key in expected_report} == expected_report

"""The published test vectors follow from docs/protocol.md."""

import json
from pathlib import Path

from superblock_verifier.consensus import ZERO, Header, Network, compute_hash
from superblock_verifier.proof import verify_file

VECTORS = json.loads((Path(__file__).parents[2] / "crates/superblock-proof/tests/vectors.json").read_text())
NETWORK = Network.parse_parameters(VECTORS["parameters"])


def compute_subtree_root(leaves: list[bytes]) -> bytes:
    if len(leaves) == 1:
        return leaves[0]
    middle = len(leaves) // 2
    return compute_hash(3, compute_subtree_root(leaves[:middle]), compute_subtree_root(leaves[middle:]))


def compute_history_root(leaves: list[bytes]) -> bytes:
    root = ZERO
    while leaves:
        size = 1 << (len(leaves).bit_length() - 1)
        root, leaves = compute_hash(4, root, compute_subtree_root(leaves[:size])), leaves[size:]
    return root


def test_genesis_hash() -> None:
    assert NETWORK.genesis_hash.hex() == VECTORS["genesis_hash"]


def test_difficulties() -> None:
    for vector in VECTORS["difficulties"]:
        assert NETWORK.compute_difficulty(vector["height"], vector["time"]) == int(vector["difficulty"])


def test_blocks() -> None:
    hashes, interlink, parent = [NETWORK.genesis_hash], [], NETWORK.genesis_header
    for vector in VECTORS["blocks"]:
        header = Header(*(int(vector[key]) for key in ("height", "timestamp", "parent_timestamp", "work", "nonce")))
        interlink = NETWORK.build_next_interlink(hashes[-1], interlink)
        payload_root = compute_hash(8, compute_hash(5, bytes.fromhex(vector["transaction"])))
        history_root = compute_history_root(hashes)
        content_hash = compute_hash(1, payload_root, history_root)
        block_hash = header.compute_hash(NETWORK.absorb_entries(content_hash, 0, interlink))
        assert [entry.hex() for entry in interlink] == vector["interlink"]
        assert (payload_root.hex(), history_root.hex()) == (vector["payload_root"], vector["history_root"])
        assert (block_hash.hex(), NETWORK.compute_level(block_hash)) == (vector["hash"], vector["level"])
        NETWORK.check_header(header, block_hash)
        NETWORK.check_pair(parent, header)
        hashes.append(block_hash)
        parent = header


def test_proofs() -> None:
    for vector in VECTORS["proofs"]:
        proof = verify_file(NETWORK, bytes.fromhex(vector["file"]))
        assert [entry.header.height for entry in proof] == vector["heights"]
        assert (proof[-1].hash.hex(), str(proof[-1].header.work)) == (vector["tip"]["hash"], vector["tip"]["work"])

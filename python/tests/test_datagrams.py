"""The published datagram vectors follow from docs/protocol.md."""

import json
from pathlib import Path

import pytest

from superblock_verifier.consensus import ZERO, InvalidProofError
from superblock_verifier.datagram import derive_signing_key, verify_claim_reply

VECTORS = json.loads((Path(__file__).parents[2] / "crates/superblock-wire/tests/vectors.json").read_text())
GENESIS_HASH, KEY, SIGNING_KEY = (bytes.fromhex(VECTORS[name]) for name in ("genesis_hash", "key", "signing_key"))
EXCHANGES = [(bytes.fromhex(claim["request"])[9:25], bytes.fromhex(claim["reply"])) for claim in VECTORS["claims"]]


def test_signing_key() -> None:
    assert derive_signing_key(bytes.fromhex(VECTORS["private_key"])) == SIGNING_KEY


@pytest.mark.parametrize(("nonce", "reply"), EXCHANGES, ids=range(len(EXCHANGES)))
def test_claim_verifies_only_for_its_network_key_and_nonce(nonce: bytes, reply: bytes) -> None:
    claim = verify_claim_reply(GENESIS_HASH, KEY, SIGNING_KEY, nonce, reply)
    assert {"hash": claim.hash.hex(), "height": claim.header.height, "work": str(claim.header.work)} == VECTORS["tip"]
    assert [entry.hex() for entry in claim.ancestors + claim.parents] == VECTORS["ancestors"] + VECTORS["parents"]
    assert (claim.is_ready, claim.list_version) == (True, 0)
    for genesis_hash, key, value in [(ZERO, KEY, nonce), (GENESIS_HASH, ZERO, nonce), (GENESIS_HASH, KEY, b"x" * 16)]:
        with pytest.raises(InvalidProofError, match="signature"):
            verify_claim_reply(genesis_hash, key, SIGNING_KEY, value, reply)


def test_every_changed_byte_between_the_tag_and_the_cookie_is_rejected() -> None:
    nonce, reply = EXCHANGES[-2]
    for index in range(9, len(reply) - 9):
        changed = reply[:index] + bytes([reply[index] ^ 1]) + reply[index + 1 :]
        with pytest.raises(InvalidProofError, match=r"signature|encoding"):
            verify_claim_reply(GENESIS_HASH, KEY, SIGNING_KEY, nonce, changed)

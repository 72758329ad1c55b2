"""The published signed lists follow from docs/protocol.md."""

import re

import pytest
from test_datagrams import GENESIS_HASH, KEY, SIGNING_KEY, VECTORS

from superblock_verifier.consensus import ZERO, InvalidProofError
from superblock_verifier.datagram import derive_signing_key
from superblock_verifier.peer_list import PeerList, verify_named_list, verify_unnamed_list

VERSION = 1_800_000_000_000
PEERS = [f"{KEY.hex()}{SIGNING_KEY.hex()}@127.0.0.1:7400"]
PUBLISHERS = [derive_signing_key(bytes([key_byte] * 32)) for key_byte in (1, 2, 3)]


@pytest.mark.parametrize("name", ["peer_list", "named_peer_list", "rotated_peer_list"])
def test_every_list_has_an_unnamed_form(name: str) -> None:
    assert verify_unnamed_list(SIGNING_KEY, VECTORS[name]) == PeerList(VERSION, PEERS, SIGNING_KEY)
    with pytest.raises(InvalidProofError, match="signature"):
        verify_unnamed_list(SIGNING_KEY, VECTORS[name].replace(":7400", ":7401"))


def test_list_verifies_only_for_its_network() -> None:
    text = VECTORS["named_peer_list"]
    assert verify_named_list(GENESIS_HASH, SIGNING_KEY, text) == PeerList(VERSION, PEERS, SIGNING_KEY)
    for genesis_hash, list_text, expected_cause in [
        (GENESIS_HASH, VECTORS["peer_list"], "does not name"),
        (ZERO, text, "does not name"),
        (ZERO, text.replace(GENESIS_HASH.hex(), ZERO.hex()), "did not sign"),
    ]:
        with pytest.raises(InvalidProofError, match=expected_cause):
            verify_named_list(genesis_hash, SIGNING_KEY, list_text)


@pytest.mark.parametrize("publisher", PUBLISHERS, ids=range(len(PUBLISHERS)))
def test_rotations_lead_to_the_last_key_and_not_back(publisher: bytes) -> None:
    peer_list = verify_named_list(GENESIS_HASH, publisher, VECTORS["rotated_peer_list"])
    assert peer_list == PeerList(VERSION, PEERS, PUBLISHERS[-1])
    with pytest.raises(InvalidProofError, match="no rotation leads"):
        verify_named_list(GENESIS_HASH, peer_list.publisher, VECTORS["named_peer_list"])


def test_every_changed_key_and_signature_is_rejected() -> None:
    text = VECTORS["rotated_peer_list"]
    values = set(re.findall(r"[0-9a-f]{64,}", text)) - {GENESIS_HASH.hex()}
    assert {publisher.hex() for publisher in PUBLISHERS} < values
    for value in values:
        with pytest.raises(InvalidProofError, match="signature"):
            verify_named_list(GENESIS_HASH, SIGNING_KEY, text.replace(value, value[::-1]))

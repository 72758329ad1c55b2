"""The published signed lists follow from docs/protocol.md."""

import re

import pytest
from test_datagrams import GENESIS_HASH, KEY, SIGNING_KEY, VECTORS

from superblock_verifier.consensus import ZERO, InvalidProofError
from superblock_verifier.datagram import derive_signing_key
from superblock_verifier.peer_list import PeerList, verify_named_list

VERSION = 1_800_000_000_000
PEERS = [f"{KEY.hex()}{SIGNING_KEY.hex()}@127.0.0.1:7400"]
PUBLISHERS = [derive_signing_key(bytes([key_byte] * 32)) for key_byte in (1, 2, 3)]


def test_roles_cannot_be_changed_or_removed() -> None:
    text = VECTORS["peer_list_with_roles"]
    peer_list = verify_named_list(GENESIS_HASH, SIGNING_KEY, text)
    addresses = [address.split("@")[1] for address in peer_list.monitors + peer_list.entries]
    assert addresses == ["127.0.0.4:7400", "127.0.0.5:7400"]
    for changed_text in [text.replace("127.0.0.4", "127.0.0.6"), re.sub(r"\[roles\].*?\n\n", "", text, flags=re.S)]:
        with pytest.raises(InvalidProofError, match="differ from the signed"):
            verify_named_list(GENESIS_HASH, SIGNING_KEY, changed_text)


def test_list_verifies_only_for_its_network() -> None:
    text = VECTORS["named_peer_list"]
    assert verify_named_list(GENESIS_HASH, SIGNING_KEY, text) == PeerList(VERSION, PEERS, SIGNING_KEY)
    for genesis_hash, list_text, expected_cause in [
        (GENESIS_HASH, text.split("[network]")[0], "does not name"),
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

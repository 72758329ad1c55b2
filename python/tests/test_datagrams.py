"""The published datagram vectors follow from docs/protocol.md."""

import hashlib
import json
from pathlib import Path
from typing import Any

import pytest
from nacl.bindings import crypto_scalarmult, crypto_shorthash_siphashx24
from nacl.signing import SigningKey, VerifyKey

from superblock_verifier.consensus import ZERO, InvalidProofError
from superblock_verifier.datagram import (
    derive_signing_key,
    read_claim,
    verify_claim_reply,
    verify_load_reports,
    verify_relayed_claims,
)
from superblock_verifier.encoding import Reader

VECTORS = json.loads((Path(__file__).parents[2] / "crates/superblock-wire/tests/vectors.json").read_text())
GENESIS_HASH, KEY, SIGNING_KEY = (bytes.fromhex(VECTORS[name]) for name in ("genesis_hash", "key", "signing_key"))
*EXCHANGES, KNOWN_TIPS_EXCHANGE = (
    (bytes.fromhex(claim["request"])[9:25], bytes.fromhex(claim["reply"]))
    for claim in [*VECTORS["claims"], VECTORS["known_tips"]]
)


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


def test_known_tips_are_decoded() -> None:
    claim = verify_claim_reply(GENESIS_HASH, KEY, SIGNING_KEY, *KNOWN_TIPS_EXCHANGE)
    ancestors = {index: (1000, bytes([index]) * 20) for index in (5, 4, 3)} | {2: None}
    assert not claim.is_ready
    assert claim.process_id == bytes(20)
    assert {tip.work - claim.header.work: tip.ancestor for tip in claim.known_tips} == ancestors


@pytest.mark.parametrize(
    ("nonce", "reply", "unsigned_length"), [(*EXCHANGES[-2], 9), (*KNOWN_TIPS_EXCHANGE, 8)], ids=[0, 1]
)
def test_every_changed_byte_between_the_tag_and_the_cookie_is_rejected(
    nonce: bytes, reply: bytes, unsigned_length: int
) -> None:
    for index in range(9, len(reply) - unsigned_length):
        changed = reply[:index] + bytes([reply[index] ^ 1]) + reply[index + 1 :]
        with pytest.raises(InvalidProofError, match=r"signature|encoding"):
            verify_claim_reply(GENESIS_HASH, KEY, SIGNING_KEY, nonce, changed)


@pytest.mark.parametrize("vector", VECTORS["relayed_claims"])
def test_relayed_claims_verify_only_unchanged_and_for_their_nonce(vector: dict[str, Any]) -> None:
    peers = [(bytes.fromhex(keys[:64]), bytes.fromhex(keys[64:])) for keys in vector["keys"]]
    request, body = bytes.fromhex(vector["request"]), bytes.fromhex(vector["body"])
    nonce = request[17:33]
    assert request[33:] == bytes([len(peers)]) + b"".join(key[:8] for key, _ in peers)
    claims = verify_relayed_claims(GENESIS_HASH, peers, nonce, body)
    assert {position: claim.list_version for position, claim in claims.items()} == {0: 0, 1: 7, 3: 0}
    assert {claim.hash.hex() for claim in claims.values()} == {VECTORS["tip"]["hash"]}
    assert verify_relayed_claims(GENESIS_HASH, peers, b"x" * 16, body) == {}
    assert verify_relayed_claims(GENESIS_HASH, peers[::-1], nonce, body) == {}
    for index in range(len(body)):
        changed = body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :]
        try:
            remaining = verify_relayed_claims(GENESIS_HASH, peers, nonce, changed)
        except InvalidProofError as error:
            assert error.rule == "encoding"
        else:
            assert remaining.items() < claims.items()


@pytest.mark.parametrize("vector", VECTORS["relayed_claims"])
def test_peer_request_has_the_specified_mac(vector: dict[str, Any]) -> None:
    request, keys = bytes.fromhex(vector["peer_request"]), bytes.fromhex(vector["keys"][1])
    seed = hashlib.sha256(b"superblock signing key" + bytes.fromhex(VECTORS["private_key"])).digest()
    private_key = SigningKey(seed).to_curve25519_private_key()
    public_key = VerifyKey(keys[32:]).to_curve25519_public_key()
    secret, receiver = crypto_scalarmult(bytes(private_key), bytes(public_key)), keys[:32]
    mac_key = hashlib.sha256(b"superblock relay request 2\0" + GENESIS_HASH + secret + KEY + receiver).digest()[:16]
    assert request[25:35] == b"\0\1" + KEY[:8]
    assert request[43:] == bytes(16) + crypto_shorthash_siphashx24(request[:59], mac_key) + bytes(54)


def test_load_reports_verify_only_unchanged_and_current() -> None:
    keys = [bytes.fromhex(text) for text in VECTORS["relayed_claims"][0]["keys"][:2]]
    signing_keys, signing_time = {key[:4]: key[32:] for key in keys}, 1_800_000_000
    reply = bytes.fromhex(VECTORS["attestations"]["hello_reply_with_reports"])
    for age, expected_waits in [(15, dict.fromkeys(signing_keys, 9000)), (16, {}), (-16, {})]:
        assert verify_load_reports(signing_keys, signing_time + age, reply) == expected_waits
    for index in range(len(VECTORS["attestations"]["hello_reply"]) // 2, len(reply)):
        changed = reply[:index] + bytes([reply[index] ^ 1]) + reply[index + 1 :]
        assert len(verify_load_reports(signing_keys, signing_time, changed)) == 1


def read_chunk(reader: Reader) -> tuple[int, int, bytes]:
    body_length, offset = (int.from_bytes(reader.read_bytes(4)) for _ in range(2))
    return body_length, offset, reader.read_bytes(reader.read_varint(64))


def read_attestation(reader: Reader, shared_claim: bytes = b"") -> tuple[bytes, bytes, bytes]:
    """Returns the position, the Claim with its Details, and the other fields."""
    position, start = reader.read_bytes(1), reader.offset
    if not shared_claim:
        read_claim(reader)
    claim, start = shared_claim or reader.get_bytes_since(start), reader.offset
    for _ in range(2):
        reader.read_bytes(8 * reader.read_varint(64))
    reader.read_bytes(8 + 64)
    return position, claim, reader.get_bytes_since(start)


def test_joint_exchange_has_the_attestations_the_whole_update_and_the_claims() -> None:
    vector = VECTORS["joint"]
    assert bytes.fromhex(vector["attest_request"]).endswith(bytes([1, 0x80, 4, 1, 8, 9, 0, 4]))
    plain, short = (Reader(bytes.fromhex(vector[name])) for name in ("body", "body_with_tail"))
    for reader in (plain, short):
        reader.read_varint(16)
        reader.read_bytes(16 * reader.read_varint(64))
    expected = [read_attestation(plain) for _ in range(plain.read_varint(64))]
    (first,) = (read_attestation(short) for _ in range(short.read_varint(64)))
    assert [first, *(read_attestation(short, first[1]) for _ in range(short.read_varint(64)))] == expected
    tail = read_chunk(short)[2]
    short.check_end()
    assert bytes.fromhex(vector["bundle"]).endswith(b"\1" + len(tail).to_bytes(2))
    bodies = {2: b"", 3: b""}
    for packet in map(bytes.fromhex, vector["packets"]):
        reader = Reader(packet)
        while reader.offset < len(packet):
            header, (_, offset, data) = reader.read_bytes(9), read_chunk(reader)
            assert (header[0], offset) == (0x92, len(bodies[header[-1]]))
            bodies[header[-1]] += data
    assert len(vector["packets"]) == 2
    assert (bodies[2] + tail, bodies[3]) == (bytes(index % 256 for index in range(2400)), bytes([7] * 100))

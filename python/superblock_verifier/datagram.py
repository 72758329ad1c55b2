"""The sections "Keys", "Admission", "Signed claims" and "Relayed claims"."""

import hashlib
from contextlib import suppress
from dataclasses import dataclass, replace

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .consensus import Header, InvalidProofError, compute_hash
from .encoding import Reader

CLAIM_REPLY = 0x91
KNOWN_TIPS_REPLY = 0x94
HELLO_REPLIES = (0x95, 0x9D)
LOAD_REPORT_TOLERANCE_SECONDS = 15
MAXIMUM_PATH_LENGTH = 5
MAXIMUM_RELAY_PATH_LENGTH = 10
SHORT_HASH_BYTES = 20


@dataclass(frozen=True)
class KnownTip:
    work: int
    ancestor: tuple[int, bytes] | None


@dataclass(frozen=True)
class Claim:
    header: Header
    hash: bytes
    is_ready: bool
    ancestors: list[bytes]
    parents: list[bytes]
    list_version: int
    encoding: bytes
    known_tips: tuple[KnownTip, ...] = ()
    process_id: bytes | None = None


def derive_signing_key(private_key: bytes) -> bytes:
    return bytes(SigningKey(hashlib.sha256(b"superblock signing key" + private_key).digest()).verify_key)


def check_signature(signing_key: bytes, message: bytes, signature: bytes) -> None:
    """libsodium verifies strictly."""
    try:
        VerifyKey(signing_key).verify(message, signature)
    except BadSignatureError as error:
        raise InvalidProofError("signature", f"the key {signing_key.hex()} did not sign the message") from error


def read_claim(reader: Reader) -> Claim:
    start = reader.offset
    header = Header(*map(reader.read_varint, (64, 64, 64, 128, 64)))
    block_hash, is_ready = header.compute_hash(reader.read_bytes(32)), bool(reader.read_varint(1))
    hashes = [reader.read_bytes(SHORT_HASH_BYTES) for _ in range(5)]
    return Claim(
        header, block_hash, is_ready, hashes[:2], hashes[2:], reader.read_varint(64), reader.get_bytes_since(start)
    )


def read_known_tip(reader: Reader) -> KnownTip:
    work, has_ancestor = reader.read_varint(128), reader.read_varint(1)
    return KnownTip(work, (reader.read_varint(64), reader.read_bytes(SHORT_HASH_BYTES)) if has_ancestor else None)


def read_path_root(reader: Reader, nonce: bytes, leaf_domain: int, node_bytes: int, maximum_length: int) -> bytes:
    """Reads an index and a path, and returns the root that they give for `nonce`."""
    index, path_length = reader.read_varint(16), reader.read_varint(64)
    if path_length > maximum_length or index >> path_length:
        raise InvalidProofError("encoding", f"index {index} and path length {path_length} are out of range")
    node = compute_hash(leaf_domain, nonce)[:node_bytes]
    for depth in range(path_length):
        sibling = reader.read_bytes(node_bytes)
        node = compute_hash(leaf_domain + 1, *((sibling, node) if index >> depth & 1 else (node, sibling)))[:node_bytes]
    return node


def read_signature(reader: Reader, nonce: bytes) -> tuple[bytes, bytes]:
    """Returns a claim's signature, and the root that it must cover."""
    return reader.read_bytes(64), read_path_root(reader, nonce, 0x10, SHORT_HASH_BYTES, MAXIMUM_PATH_LENGTH)


def check_claim(genesis_hash: bytes, keys: tuple[bytes, bytes], claim: Claim, signature: bytes, root: bytes) -> None:
    key, signing_key = keys
    check_signature(signing_key, b"superblock claim\0\x01" + genesis_hash + key + root + claim.encoding, signature)


def verify_claim_reply(genesis_hash: bytes, key: bytes, signing_key: bytes, nonce: bytes, datagram: bytes) -> Claim:
    """Returns the claim that the node with both keys made for `nonce`. The tag, cookie and stripe are not signed."""
    reader = Reader(datagram)
    if (kind := reader.read_bytes(9)[0]) not in (CLAIM_REPLY, KNOWN_TIPS_REPLY):
        raise InvalidProofError(
            "encoding", f"the type is {kind:#x}, expected {CLAIM_REPLY:#x} or {KNOWN_TIPS_REPLY:#x}"
        )
    claim, signature = read_claim(reader), read_signature(reader, nonce)
    if kind == KNOWN_TIPS_REPLY:
        start = reader.offset
        entries = [read_known_tip(reader) for _ in range(reader.read_varint(64))]
        process_id = next((entry.ancestor[1] for entry in entries if entry.ancestor and entry.work == 0), None)
        known_tips = tuple(entry for entry in entries if not entry.ancestor or entry.work > 0)
        encoding = claim.encoding + reader.get_bytes_since(start)
        claim = replace(claim, known_tips=known_tips, process_id=process_id, encoding=encoding)
    check_claim(genesis_hash, (key, signing_key), claim, *signature)
    return claim


def verify_relayed_claims(
    genesis_hash: bytes, peers: list[tuple[bytes, bytes]], nonce: bytes, body: bytes
) -> dict[int, Claim]:
    """Returns the valid claims by position in `peers`, the key and signing key of each peer that the request named."""
    reader, claims = Reader(body), {}
    batch_root = read_path_root(reader, nonce, 0x12, len(nonce), MAXIMUM_RELAY_PATH_LENGTH)
    for _ in range(reader.read_varint(64)):
        claim = read_claim(reader)
        for _ in range(reader.read_varint(64)):
            (position,), signature = reader.read_bytes(1), read_signature(reader, batch_root)
            with suppress(InvalidProofError, IndexError):
                check_claim(genesis_hash, peers[position], claim, *signature)
                claims[position] = claim
    reader.check_end()
    return claims


def verify_load_reports(signing_keys: dict[bytes, bytes], unix_time: int, datagram: bytes) -> dict[bytes, int]:
    """Returns the wait in milliseconds of each witness in `signing_keys` with a valid report in a hello reply."""
    reader, waits = Reader(datagram), {}
    if (kind := reader.read_bytes(9 + 8)[0]) not in HELLO_REPLIES:
        raise InvalidProofError("encoding", f"the type is {kind:#x}, expected that of a hello reply")
    for bit_count in (32, 64, 1, 1):
        reader.read_varint(bit_count)
    reader.read_bytes(SHORT_HASH_BYTES)
    reader.read_varint(128)
    while reader.offset < len(datagram):
        fields, signature = reader.read_bytes(12), reader.read_bytes(64)
        witness, report_time, wait = fields[:4], int.from_bytes(fields[4:8]), int.from_bytes(fields[8:])
        if witness in signing_keys and abs(unix_time - report_time) <= LOAD_REPORT_TOLERANCE_SECONDS:
            with suppress(InvalidProofError):
                check_signature(signing_keys[witness], b"superblock load report\0" + fields + bytes(64), signature)
                waits[witness] = wait
    return waits

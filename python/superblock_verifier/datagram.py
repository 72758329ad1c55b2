"""The sections "Keys" and "Signed claims"."""

import hashlib
from dataclasses import dataclass

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .consensus import Header, InvalidProofError, compute_hash
from .encoding import Reader

CLAIM_REPLY = 0x91
MAXIMUM_PATH_LENGTH = 5
SHORT_HASH_BYTES = 20


@dataclass(frozen=True)
class Claim:
    header: Header
    hash: bytes
    is_ready: bool
    ancestors: list[bytes]
    parents: list[bytes]
    list_version: int


def derive_signing_key(private_key: bytes) -> bytes:
    return bytes(SigningKey(hashlib.sha256(b"superblock signing key" + private_key).digest()).verify_key)


def check_signature(signing_key: bytes, message: bytes, signature: bytes) -> None:
    """libsodium verifies strictly."""
    try:
        VerifyKey(signing_key).verify(message, signature)
    except BadSignatureError as error:
        raise InvalidProofError("signature", f"the key {signing_key.hex()} did not sign the message") from error


def read_claim(reader: Reader) -> Claim:
    header = Header(*map(reader.read_varint, (64, 64, 64, 128, 64)))
    block_hash, is_ready = header.compute_hash(reader.read_bytes(32)), bool(reader.read_varint(1))
    hashes = [reader.read_bytes(SHORT_HASH_BYTES) for _ in range(5)]
    return Claim(header, block_hash, is_ready, hashes[:2], hashes[2:], reader.read_varint(64))


def verify_claim_reply(genesis_hash: bytes, key: bytes, signing_key: bytes, nonce: bytes, datagram: bytes) -> Claim:
    """Returns the claim that the node with both keys made for `nonce`. The tag, cookie and stripe are not signed."""
    reader = Reader(datagram)
    if (kind := reader.read_bytes(9)[0]) != CLAIM_REPLY:
        raise InvalidProofError("encoding", f"the type is {kind:#x}, expected {CLAIM_REPLY:#x}")
    claim = read_claim(reader)
    claim_bytes = datagram[9 : reader.offset]
    signature, (index,), path_length = reader.read_bytes(64), reader.read_bytes(1), reader.read_varint(64)
    if path_length > MAXIMUM_PATH_LENGTH or index >> path_length:
        raise InvalidProofError("encoding", f"index {index} and path length {path_length} are out of range")
    node = compute_hash(0x10, nonce)[:SHORT_HASH_BYTES]
    for depth in range(path_length):
        sibling = reader.read_bytes(SHORT_HASH_BYTES)
        node = compute_hash(0x11, *((sibling, node) if index >> depth & 1 else (node, sibling)))[:SHORT_HASH_BYTES]
    check_signature(signing_key, b"superblock claim\0\x01" + genesis_hash + key + node + claim_bytes, signature)
    return claim

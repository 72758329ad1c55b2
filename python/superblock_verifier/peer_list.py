"""The section "Signed lists"."""

import hashlib
import tomllib
from dataclasses import dataclass, field
from typing import Any

from .consensus import InvalidProofError
from .datagram import check_signature
from .encoding import encode_varint

MAXIMUM_ROTATION_COUNT = 32
ROLES_MARKER = b"superblock commitment to roles\0\0"


@dataclass(frozen=True)
class PeerList:
    version: int
    peers: list[str]
    publisher: bytes
    """The signer. Later lists are verified with this key."""
    monitors: list[str] = field(default_factory=list)
    entries: list[str] = field(default_factory=list)


def encode_addresses(addresses: list[str]) -> bytes:
    return encode_varint(len(addresses)) + b"".join(encode_varint(len(text)) + text.encode() for text in addresses)


def encode_values(fields: dict[str, Any]) -> bytes:
    """The peers must be in canonical form."""
    version, peers = fields["version"], fields["peers"]
    if not peers or not 0 < version < 1 << 63:
        raise InvalidProofError("encoding", f"version {version} and peer count {len(peers)} are out of range")
    return encode_varint(version) + encode_addresses(peers)


def verify_named_list(genesis_hash: bytes, publisher: bytes, text: str) -> PeerList:
    """Returns the list if it names `genesis_hash`, and `publisher` or a successor of it has signed."""
    fields = tomllib.loads(text)
    network = fields.get("network")
    if network is None or bytes.fromhex(network["genesis_hash"]) != genesis_hash:
        raise InvalidProofError("network", f"the list does not name the genesis hash {genesis_hash.hex()}")
    rotations = [
        (bytes.fromhex(rotation["previous_publisher"]), bytes.fromhex(rotation["signature"]))
        for rotation in network.get("rotations", [])
    ]
    signer = bytes.fromhex(network["publisher"])
    keys = [key for key, _ in rotations] + [signer]
    if len(rotations) > MAXIMUM_ROTATION_COUNT or len(set(keys)) < len(keys):
        raise InvalidProofError("rotation", f"expected at most {MAXIMUM_ROTATION_COUNT} rotations of distinct keys")
    if publisher not in keys:
        raise InvalidProofError("signature", f"no rotation leads from the key {publisher.hex()} to the signer")
    for (key, signature), next_key in zip(rotations, keys[1:], strict=True):
        check_signature(key, b"superblock publisher rotation\0" + genesis_hash + key + next_key, signature)
    message = b"superblock named peer list\0" + genesis_hash + encode_values(fields)
    message += bytes.fromhex(fields["signature"]) + signer + b"".join(key + signature for key, signature in rotations)
    check_signature(signer, message, bytes.fromhex(network["signature"]))
    monitors, entries = (fields.get("roles", {}).get(name, []) for name in ("monitors", "entries"))
    commitment = ROLES_MARKER + hashlib.sha256(encode_addresses(monitors) + encode_addresses(entries)).digest()
    stated = bytes.fromhex(fields["signature"])
    if stated != commitment and (stated.startswith(ROLES_MARKER) or monitors or entries):
        raise InvalidProofError("roles", "the monitors and entries differ from the signed ones")
    return PeerList(fields["version"], fields["peers"], signer, monitors, entries)

"""The section "Signed lists"."""

import tomllib
from dataclasses import dataclass
from typing import Any

from .consensus import InvalidProofError
from .datagram import check_signature
from .encoding import encode_varint

MAXIMUM_ROTATION_COUNT = 32


@dataclass(frozen=True)
class PeerList:
    version: int
    peers: list[str]
    publisher: bytes
    """The signer. Later lists are verified with this key."""


def encode_values(fields: dict[str, Any]) -> bytes:
    """The peers must be in canonical form."""
    version, peers = fields["version"], fields["peers"]
    if not peers or not 0 < version < 1 << 63:
        raise InvalidProofError("encoding", f"version {version} and peer count {len(peers)} are out of range")
    strings = b"".join(encode_varint(len(peer)) + peer.encode() for peer in peers)
    return encode_varint(version) + encode_varint(len(peers)) + strings


def verify_unnamed_list(publisher: bytes, text: str) -> PeerList:
    """The list can be of any network of `publisher`."""
    fields = tomllib.loads(text)
    check_signature(publisher, b"superblock peer list\0" + encode_values(fields), bytes.fromhex(fields["signature"]))
    return PeerList(fields["version"], fields["peers"], publisher)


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
    return PeerList(fields["version"], fields["peers"], signer)

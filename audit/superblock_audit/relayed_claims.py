"""The peers that a wallet asked through other nodes, and the claims that reached it."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

from superblock_verifier.consensus import InvalidProofError, compute_hash
from superblock_verifier.datagram import Claim, read_claim, verify_claim_reply
from superblock_verifier.encoding import Reader

from .records import Json
from .relay import CLAIM_REPLY, COOKIE_BYTES, DATAGRAM_CHANNEL, HEADER_BYTES, NONCE_BYTES, RELAY_REQUEST

KEY_PREFIX_BYTES = 8


def convert_claim(claim: Claim) -> Json:
    header = claim.header
    return {"hash": claim.hash.hex(), "height": header.height, "work": header.work, "is_ready": claim.is_ready}


def list_delivered_tips(link: Json) -> list[tuple[float, Json]]:
    """Returns each direct and relayed claim of the honest node of `link`, with the time of its delivery."""
    direct_claims = ((time, read_claim(Reader(bytes.fromhex(text)))) for time, text in link.get("claim_datagrams", []))
    return [*link["relayed_tips"], *((time, convert_claim(claim)) for time, claim in direct_claims)]


def list_signed_claims(nonce: bytes, body: bytes) -> Iterator[tuple[int, bytes, bytes]]:
    """Yields each signer's position in the request, the nonce that it must have signed, and its claim as a datagram."""
    reader, root = Reader(body), compute_hash(0x12, nonce)[:NONCE_BYTES]
    index = reader.read_varint(16)
    for depth in range(reader.read_varint(64)):
        sibling = reader.read_bytes(NONCE_BYTES)
        root = compute_hash(0x13, *((sibling, root) if index >> depth & 1 else (root, sibling)))[:NONCE_BYTES]
    for _ in range(reader.read_varint(64)):
        start = reader.offset
        read_claim(reader)
        prefix = bytes([CLAIM_REPLY]).ljust(HEADER_BYTES) + body[start : reader.offset]
        for _ in range(reader.read_varint(64)):
            (position,), signature = reader.read_bytes(1), reader.read_bytes(64 + 2)
            yield position, root, prefix + signature + reader.read_bytes(20 * signature[-1])


def list_relay_events(
    genesis_hash: bytes, links: list[Json], source: Json
) -> Iterator[tuple[Json, float, Json | None]]:
    """Yields a link and a time for each peer that was named to `source`, and with its tip for each authentic claim."""
    links_by_prefix = {bytes.fromhex(link["node"])[:KEY_PREFIX_BYTES]: link for link in links}
    requests: dict[bytes, tuple[bytes, list[Json]]] = {}
    chunks: dict[tuple[bytes, int], dict[bytes, bytes]] = defaultdict(dict)
    for time, text in source["relay_datagrams"]:
        reader = Reader(datagram := bytes.fromhex(text))
        with suppress(InvalidProofError):
            tag = reader.read_bytes(HEADER_BYTES)[1:]
            if datagram[0] == RELAY_REQUEST:
                nonce = reader.read_bytes(COOKIE_BYTES + NONCE_BYTES)[COOKIE_BYTES:]
                named = [links_by_prefix[reader.read_bytes(KEY_PREFIX_BYTES)] for _ in range(reader.read_varint(64))]
                requests[tag] = nonce, named
                yield from ((link, time, None) for link in named)
                continue
            (nonce, named), length, offset = requests[tag], int.from_bytes(reader.read_bytes(4)), reader.read_bytes(4)
            chunks[tag, length][offset] = reader.read_bytes(reader.read_varint(64))
            body = b"".join(chunk for _, chunk in sorted(chunks[tag, length].items()))
            for position, root, signed in list(list_signed_claims(nonce, body)) if len(body) == length else []:
                with suppress(InvalidProofError, IndexError):
                    key, signing_key = (bytes.fromhex(named[position][name]) for name in ("node", "signing_key"))
                    claim = verify_claim_reply(genesis_hash, key, signing_key, root, signed)
                    yield named[position], time, convert_claim(claim)


def add_relayed_traffic(genesis_hash: bytes, call: Json) -> Json:
    """Returns `call` with each relayed request and claim in the link of its peer, and the claims in `relayed_tips`."""
    links = [link | {"packets": list(link["packets"]), "relayed_tips": []} for link in call["links"]]
    for source in filter(lambda link: link.get("relay_datagrams"), links):
        for link, time, tip in list_relay_events(genesis_hash, links, source):
            link["packets"].append((time, "reply" if tip else "request", 0, DATAGRAM_CHANNEL))
            link["relayed_tips"] += [(time, tip)] if tip else []
    for link in links:
        link["packets"].sort(key=lambda packet: packet[0])
    return call | {"links": links}

"""An entry's admission and data are neither a request for its claim nor an answer."""

from superblock_audit.relay import DATAGRAM_CHANNEL, LinkFault, Relay


def test_only_a_claim_request_and_the_data_after_it_concern_a_peer() -> None:
    relay = Relay("00" * 64 + "@127.0.0.1:1", LinkFault())

    def record_exchange(request_type: int, tag: int, fields: bytes, reply_type: int) -> int:
        """Returns the number of packets that concern the node as a peer."""
        for event, kind in [("request", request_type), ("reply", reply_type)]:
            relay._record_packet(event, DATAGRAM_CHANNEL, bytes([kind]) + tag.to_bytes(8) + bytes(16) + fields)
        return len(relay.create_record()["packets"])

    assert record_exchange(0x11, 1, b"\0\2", 0x95) == 0
    assert record_exchange(0x11, 2, b"\0\2", 0x91) == 0
    assert not relay.create_record()["has_data_datagram"]
    assert record_exchange(0x12, 3, b"", 0x92) == 0
    assert relay.create_record()["has_data_datagram"]
    assert not relay.create_record()["claim_datagrams"]
    assert record_exchange(0x11, 4, b"\0\0", 0x91) == 2
    assert record_exchange(0x12, 5, b"", 0x97) == 3
    assert record_exchange(0x12, 5, b"", 0x92) == 5

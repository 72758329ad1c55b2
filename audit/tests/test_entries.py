"""An entry's admission and data do not start the window of a drawn peer, but they are answers."""

from superblock_audit.relay import DATAGRAM_CHANNEL, LinkFault, Relay


def create_relay() -> Relay:
    return Relay("00" * 64 + "@127.0.0.1:1", LinkFault(), bytes(32), bytes(32))


def test_only_a_claim_request_and_the_data_after_it_concern_a_peer() -> None:
    relay = create_relay()

    def record_exchange(request_type: int, tag: int, fields: bytes, reply_type: int) -> int:
        """Returns the number of packets that concern the node as a peer."""
        for event, kind in [("request", request_type), ("reply", reply_type)]:
            relay._record_packet(event, DATAGRAM_CHANNEL, bytes([kind]) + tag.to_bytes(8) + bytes(16) + fields)
        return len(relay.create_record()["packets"])

    assert record_exchange(0x11, 1, b"\0\2", 0x95) == 0
    assert record_exchange(0x11, 2, b"\0\2", 0x91) == 0
    assert len(relay.create_record()["statuses"]) == 1
    assert not relay.create_record()["has_read_reply"]
    assert record_exchange(0x12, 3, b"", 0x92) == 0
    assert relay.create_record()["has_read_reply"]
    assert not relay.create_record()["claim_datagrams"]
    assert record_exchange(0x11, 4, b"\0\0", 0x99) == 2
    assert len(relay.create_record()["claim_datagrams"]) == 1
    assert record_exchange(0x12, 5, b"", 0x97) == 3
    assert record_exchange(0x12, 5, b"", 0x92) == 5


def test_stream_concerns_a_peer_only_from_a_request_for_its_claim() -> None:
    relay, hello, claim_request = create_relay(), b"\x0e\1" + bytes(32), b"\x12" + bytes(16)
    batch = b"\x09\0\2" + b"".join(bytes([len(request)]) + request for request in (hello, claim_request))
    for channel, message in enumerate([hello, b"\3\1", batch, b"\3\1", hello], start=1):
        relay._record_packet("request", channel, message)
        relay._record_stream_request(channel, message)
    assert [channel for *_, channel in relay.create_record()["packets"]] == [3, 4]

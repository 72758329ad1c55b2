import random
import socket

import pytest

from superblock_overload.tunnel import DEFAULT_ADDRESS, QUEUE_SECONDS, NodeLinks, map_phone_address


def sum_checksummed_words(packet: bytes) -> tuple[int, int]:
    """Returns the one's complement sums of the IP header, and of the addresses with the payload."""
    return int.from_bytes(packet[:20]) % 0xFFFF, int.from_bytes(packet[12:]) % 0xFFFF


@pytest.mark.parametrize("protocol", [socket.IPPROTO_UDP, socket.IPPROTO_TCP])
def test_each_flow_gets_an_address_and_keeps_its_checksums(protocol: int) -> None:
    generator, addresses = random.Random(1), set()
    for _ in range(100):
        header = generator.randbytes(9) + bytes([protocol]) + generator.randbytes(2)
        request = header + DEFAULT_ADDRESS + bytes([10, 1, 0, 1]) + generator.randbytes(40)
        mapped_request = map_phone_address(request)
        assert sum_checksummed_words(mapped_request) == sum_checksummed_words(request)
        addresses.add(mapped_request[12:16])
        reply = header + request[16:20] + mapped_request[12:16] + generator.randbytes(40)
        mapped_reply = map_phone_address(reply)
        assert mapped_reply[16:20] == DEFAULT_ADDRESS
        assert sum_checksummed_words(mapped_reply) == sum_checksummed_words(reply)
    assert len(addresses) == 100


def test_a_full_link_drops_both_directions_and_leaves_other_nodes_alone() -> None:
    links = NodeLinks()
    links.rates[1] = links.rates[2] = 64
    times = [links.forward_packet(0, 1, 1.0) for _ in range(100)]
    delivered_count = int(64 * QUEUE_SECONDS) + 1
    assert times == [1 + (index + 1) / 64 if index < delivered_count else None for index in range(100)]
    assert links.forward_packet(1, 0, 1.0) is None
    assert links.forward_packet(2, 0, 1.0) == 1 + 1 / 64
    assert links.offered_counts[1:3] == [101, 1]


def test_a_packet_between_nodes_passes_both_links_at_its_cost() -> None:
    links = NodeLinks()
    links.rates[1], links.rates[2], links.node_packet_cost.value = 8, 4, 0.5
    assert links.forward_packet(1, 2, 1.0) == 1 + 0.5 / 8 + 0.5 / 4
    assert links.offered_counts[1:3] == [0.5, 0.5]

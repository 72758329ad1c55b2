import random
import socket

import pytest

from superblock_overload.tunnel import DEFAULT_ADDRESS, map_phone_address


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

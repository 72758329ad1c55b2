"""A node answers a repeated datagram while it relays on a stream."""

import pytest

from superblock_audit.relayed_claims import add_relayed_traffic


@pytest.mark.parametrize(("first_channel", "request_bytes", "expected_count"), [(1, 64, 3), (1, 56, 1), (0, 64, 1)])
def test_reported_peers_count_only_with_a_request(first_channel: int, request_bytes: int, expected_count: int) -> None:
    packets = [[1, "reply", 255, first_channel], [2, "request", request_bytes, 1], [2, "reply", 237, 0]]
    links = [{"node": "a", "packets": [*packets, [3, "reply", 377, 1]]}]
    links += [{"node": node, "packets": []} for node in "bc"]
    sync = {"carrier": "udp", "peers": [{"peer": node, "tip": {"height": 1}} for node in "abc"]}
    call = add_relayed_traffic(b"", {"links": links, "sync": sync})
    assert sum(bool(link["packets"]) for link in call["links"]) == expected_count


@pytest.mark.parametrize(("has_data_datagram", "expected_count"), [(False, 3), (True, 1)])
def test_stream_of_an_entry_that_serves_datagrams_hides_no_relay(has_data_datagram: bool, expected_count: int) -> None:
    links = [{"node": "a", "packets": [[1, "reply", 255, 1]], "has_data_datagram": has_data_datagram}]
    links += [{"node": node, "packets": []} for node in "bc"]
    sync = {"carrier": "udp", "peers": [{"peer": node, "tip": {"height": 1}} for node in "abc"]}
    call = add_relayed_traffic(b"", {"links": links, "sync": sync})
    assert sum(bool(link["packets"]) for link in call["links"]) == expected_count

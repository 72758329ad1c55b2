"""A phone with only IPv6 and a failing resolver never verifies, although each peer answers at its listed IPv6 address.

1. Start 8 healthy peers, each listed by its IPv4 and its IPv6 address. The list has no monitors and no names.
2. Sync 4 times from a phone with only IPv6, no NAT64 and no name server.

Expected: every sync verifies, within the 1.5 s of docs/adversaries.md for answering peers.
Controls: with WITHOUT_TRIGGER=1, a name server shows that there is no NAT64. With FAMILY=4, the phone has only IPv4.
"""
import os

import lab
from routed_network import Host, Node, run_nft, wait_for_network, write_network

lab.generate_history()
peers = [Node("46") for _ in range(8)]
write_network(peers)
for peer in peers:
    peer.start_node()
assert wait_for_network(peers), "the peers were not ready"
phone, failure_count = Host(os.environ.get("FAMILY", "6")), 0
router_address = f"2001:db8:{phone.index}::1"
lab.start_name_server({"ipv4only.arpa": ["192.0.0.170", "192.0.0.171"]}, router_address)
if not os.environ.get("WITHOUT_TRIGGER"):
    run_nft("table inet resolver { chain input { type filter hook input priority 0; udp dport 53 reject; }; }")
for _ in range(4):
    result = phone.run_client("sync", "--state", "wallet.state")
    print(lab.describe_sync(result), result["message"] and result["message"][:110])
    failure_count += result["status"] != "verified" or result["elapsed_ms"] > 1500
lab.report_result(failure_count == 0, f"{failure_count} of 4 syncs refused or took over 1.5 s")

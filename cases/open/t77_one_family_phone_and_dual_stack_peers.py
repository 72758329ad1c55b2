"""A phone with one address family waits a window for each peer that is listed with both, and with only IPv6 it never verifies.

1. Start 8 healthy peers, each listed by its IPv4 and its IPv6 address. The list has no monitors and no names.
2. Sync 4 times from a phone with only IPv6 (no NAT64), and from a phone with only IPv4.

Expected: every sync verifies, within the 1.5 s of docs/adversaries.md for answering peers.
Control: with WITHOUT_TRIGGER=1, each phone's file lists only the addresses of its own family.
"""
import os

import lab
from routed_network import Host, Node, wait_for_network, write_network

lab.generate_history()
peers = [Node("46") for _ in range(8)]
write_network(peers)
for peer in peers:
    peer.start_node()
assert wait_for_network(peers), "the peers were not ready"
failure_count = 0
for family_index, family in enumerate("46"):
    write_network([peer.addresses[family_index] for peer in peers] if os.environ.get("WITHOUT_TRIGGER") else peers, path="wallet.toml")
    phone = Host(family)
    for _ in range(4):
        result = phone.run_client("sync", "--state", f"{family}.state", network_file="wallet.toml")
        print(f"IPv{family} only:", lab.describe_sync(result), result["message"] and result["message"][:110])
        failure_count += result["status"] != "verified" or result["elapsed_ms"] > 1500
lab.report_result(failure_count == 0, f"{failure_count} of 8 syncs refused or took over 1.5 s")

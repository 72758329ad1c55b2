"""A dead IPv6 peer whose own firewall rejects with "administratively prohibited" counts as the phone's local failure, and never times out.

1. Start 8 peers, listed by IPv6 address, without monitors. Stop one, and let its host reject the port as firewalld does by default.
2. Sync 3 times from phones whose links drop UDP, and twice from phones whose links pass it.

Expected: every call verifies, as beside any other dead peer.
Control: with WITHOUT_TRIGGER=1 the host drops the packets. With FAMILY=4 it rejects them by ICMPv4.
"""
import os
import subprocess

import lab
from routed_network import Host, Node, wait_for_network, write_network

FAMILY = os.environ.get("FAMILY", "6")
lab.generate_history()
peers = [Node(FAMILY) for _ in range(8)]
write_network(peers)
for peer in peers:
    peer.start_node()
assert wait_for_network(peers), "the peers were not ready"
peers[-1].stop_node()
verdict = "drop" if os.environ.get("WITHOUT_TRIGGER") else "reject with icmpx admin-prohibited"
subprocess.run([*peers[-1].prefix, "nft", "-f", "-"], text=True, check=True,
               input=f"table inet firewall {{ chain input {{ type filter hook input priority 0; th dport 7400 {verdict}; }}; }}")
failure_count = 0
for has_udp in (False, False, False, True, True):
    phone = Host(FAMILY)
    if not has_udp:
        phone.set_fault("no_udp", True)
    result = phone.run_client("sync", "--timeout", "25s")
    print("UDP" if has_udp else "no UDP", lab.describe_sync(result), [peer["cause"] for peer in result["peers"] if peer["cause"]])
    failure_count += result["status"] != "verified"
lab.report_result(failure_count == 0, f"{failure_count} of 5 syncs refused beside one dead peer")

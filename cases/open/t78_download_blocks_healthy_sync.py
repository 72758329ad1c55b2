"""With a download on the device, an IPv4-only phone refuses although all 8 dual-stack peers answer. A regression of T72's fix.

Steps: each peer is listed by its IPv4 and its IPv6 address. The phone has no IPv6 route and a round trip of 240 ms, and another program
receives 400 kbit/s. The link has no queue and loses nothing.

Controls: WITHOUT_TRIGGER=1 (no download), or the executable from before the fix.
Expected: every sync verifies.
"""
from concurrent.futures import ThreadPoolExecutor

from lab import *

SYNC_COUNT = 3


def run_download() -> None:
    receiver, sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("0.0.0.0", 9000))
    while True:
        sender.sendto(bytes(1000), ("10.9.0.99", 9000))
        time.sleep(0.02)


generate_history(block_count=2000)
Link(lambda packet: 0.12)
nodes = [Node(index) for index in range(8)]
assert wait_until(lambda: all(node.get_status()["ready"] for node in nodes))
network_file = write_network_file(peer for node in nodes for peer in (node.format_link_peer(), node.format_peer(f"[2001:db8:1::{node.index + 1}]")))
if not os.environ.get("WITHOUT_TRIGGER"):
    start_thread(run_download)
with ThreadPoolExecutor(1) as executor:
    results = list(executor.map(lambda _: run_client(network_file, "--timeout", "25s"), range(SYNC_COUNT)))
report_result(all(result["status"] == "verified" for result in results), "; ".join(map(describe_sync, results)))

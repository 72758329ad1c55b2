"""A resolver that fails every AAAA query stops all syncs of a healthy network with one named peer, and delays attested ones by 4 s.

Steps: 8 healthy IPv4 peers, of which one is listed by name. The phone has default routes for both families. AAAA queries get SERVFAIL.
Controls: WITHOUT_TRIGGER=1 (AAAA queries get an empty answer), or an executable from before the fix.
Expected: the syncs with and without monitors verify within 1.5 s.
"""
import core_lab
from lab import *

AAAA_CODE = 0 if os.environ.get("WITHOUT_TRIGGER") else 2


def answer_queries(server: socket.socket) -> None:
    while True:
        query, source = server.recvfrom(512)
        end = query.index(0, 12)
        is_ipv4 = query[end + 2] == 1
        body = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 60, 4) + socket.inet_aton("127.0.1.1") if is_ipv4 else b""
        server.sendto(query[:2] + struct.pack(">5H", 0x8180 | (0 if is_ipv4 else AAAA_CODE), 1, is_ipv4, 0, 0) + query[12:end + 5] + body, source)


generate_history(block_count=2000)
Link(lambda packet: None)
for version in ("-4", "-6"):
    subprocess.run(["ip", version, "route", "add", "default", "dev", "link0"], check=True)
Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
name_server.bind(("127.0.0.53", 53))
start_thread(answer_queries, name_server)
peers, monitors = core_lab.create_members(1, 8), core_lab.create_members(21, 3)
core_lab.write_network(peers, monitors)
for node in [*peers, *monitors]:
    node.start_node()
core_lab.wait_for_network(peers, monitors)
listed_peers = [f"{peers[0].key}@peer.example:7400", *peers[1:]]
results = [run_client(core_lab.write_network(listed_peers, listed_monitors, path="wallet.toml")) for listed_monitors in ([], [], monitors, monitors)]
report_result(all(result["status"] == "verified" and result["elapsed_ms"] < 1500 for result in results),
              "two syncs without monitors, and two with them: " + "; ".join(map(describe_sync, results)))

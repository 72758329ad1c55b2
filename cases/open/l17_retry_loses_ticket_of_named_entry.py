"""A retry after `overloaded` loses its position if the entry is listed by a name with several machines, as docs/operations.md says.

1. Start 8 peers and 4 machines of one entry, behind links with a limit on packets. Overload them for 30 s, and keep the load on.
2. WALLET_COUNT Python clients, each with its own address, sync with a timeout of 8 s. After `overloaded`, each sleeps for
   `retry_after_ms`, and retries with the same client. A packet capture shows which machine gave each ticket, and which got it back.

Expected: at least two thirds of the retries return a ticket to the machine that issued it.
Control: with WITHOUT_TRIGGER=1, the wallets' file lists the same 4 machines by address.
"""
import collections
import json
import multiprocessing
import os
import socket
import time
from pathlib import Path

import stress_lab
import lab
from stress_lab import get_setting

WALLET_COUNT, TIMEOUT_MS, FIRST_USER_ID = get_setting("WALLET_COUNT", 40), get_setting("TIMEOUT_MS", 8000), 20000
network = stress_lab.Network(peer_count=8, monitor_count=0, entry_count=4, block_count=20_000)
entry_hosts = [entry.host for entry in network.entries]
entries = [entry.peer for entry in network.entries] if os.environ.get("WITHOUT_TRIGGER") else [f"{network.entries[0].key}@entry.example:7400"]
lab.run_command("network-file", "--network", "history/network.toml", "--output", "wallet.toml",
                *[f"--peer={peer.peer}" for peer in network.peers], *[f"--entry={entry}" for entry in entries])
lab.start_name_server({"entry.example": entry_hosts})
stress_lab.run_ip_commands([command for index in range(WALLET_COUNT) for command in (
    f"route add 10.0.0.0/8 dev link0 src 10.2.{index}.1 table {200 + index}",
    f"rule add priority 4 to 10.0.0.0/8 iif lo uidrange {FIRST_USER_ID + index}-{FIRST_USER_ID + index} lookup {200 + index}")])


def capture_packets() -> None:
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    capture.bind(("link0", 3))
    with open("packets.jsonl", "w", buffering=1) as output:
        while True:
            data, address = capture.recvfrom(2048)
            if address[2] != socket.PACKET_OUTGOING and data[9] == socket.IPPROTO_UDP and b"\x0a\x02" in (data[12:14], data[16:18]):
                print(json.dumps([time.time(), socket.inet_ntoa(data[12:16]), socket.inet_ntoa(data[16:20]), data[28:].hex()]), file=output)


def run_wallet(index: int, results: multiprocessing.Queue) -> None:
    import superblock
    client = superblock.WalletClient("wallet.toml", f"states/{index}.state")
    os.setuid(FIRST_USER_ID + index)
    time.sleep(index * 0.1)
    first = client.sync(timeout_ms=TIMEOUT_MS)
    if first.verified or first.undecided.reason != "overloaded":
        return results.put(None)
    time.sleep(first.undecided.retry_after_ms / 1000)
    retry_time = time.time()
    second = client.sync(timeout_ms=TIMEOUT_MS)
    results.put((index, retry_time, first.undecided.retry_after_ms, "verified" if second.verified else second.undecided.reason))


os.mkdir("states")
os.chmod("states", 0o777)
network.start_nodes()
for node in network.nodes:
    node.set_packet_rate(get_setting("ENTRY_PACKET_RATE", 300.0) if node in network.entries else get_setting("PEER_PACKET_RATE", 100.0))
multiprocessing.Process(target=capture_packets, daemon=True).start()
load = stress_lab.Load(get_setting("RATE", 170), 100, "--timeout", "120s")
load.sleep_until(30)
print("waits:", [[line.split()[1] for line in node.request_path("/metrics").decode().splitlines() if line.startswith("superblock_admission_wait_seconds")][0][:4] for node in network.nodes])
queue = multiprocessing.Queue()
for index in range(WALLET_COUNT):
    multiprocessing.Process(target=run_wallet, args=(index, queue), daemon=True).start()
retries = [result for _ in range(WALLET_COUNT) if (result := queue.get(timeout=150))]
packets, counts = [json.loads(line) for line in Path("packets.jsonl").read_text().splitlines()[:-1]], collections.Counter()
for index, retry_time, _, outcome in retries:
    host = f"10.2.{index}.1"
    issuers = {payload[18:34]: source for packet_time, source, target, payload in packets
               if target == host and packet_time < retry_time and payload[:2] in ("95", "97")}
    uses = [(issuer, target) for packet_time, source, target, payload in packets if source == host and packet_time > retry_time
            for cookie, issuer in issuers.items() if cookie in payload]
    kind = ("no ticket presented" if not uses else "a peer's ticket" if uses[0][0] not in entry_hosts
            else "an entry's ticket at its issuer" if uses[0][0] == uses[0][1] else "an entry's ticket at another machine")
    counts[kind, outcome] += 1
print(*sorted(counts.items()), sep="\n")
print("retry_after_ms:", sorted(retry[2] for retry in retries))
assert len(retries) >= 10, f"only {len(retries)} of {WALLET_COUNT} first syncs ended in overloaded"
lost_count = sum(count for (kind, _), count in counts.items() if kind in ("no ticket presented", "an entry's ticket at another machine"))
lab.report_result(3 * lost_count <= len(retries), f"{lost_count} of {len(retries)} retries lost their tickets; "
                                                   f"{sum(retry[3] == 'verified' for retry in retries)} verified")

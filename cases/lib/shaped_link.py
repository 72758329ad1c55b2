"""Gives each phone of `monitored_network` a link profile. Import it before `start_link`, and set `phone.profile`.

Keys: `delay` (one way, s), `far_delay` (for the hosts in `far_hosts`), `jitter`, `loss`, `rate` (bit/s each way), `blocks_udp`, `allowed_hosts`.
"""
import contextlib
import heapq
import itertools
import json
import os
import random
import select
import socket
import subprocess
import time
import lab
import monitored_network


def forward_packets(uplink, phones, *_):
    by_device, by_address = {phone.device: phone for phone in phones}, {socket.inet_aton(phone.host): phone for phone in phones}
    queue, counter, free_times, output = [], itertools.count(), {}, open("packets.txt", "w", buffering=1)
    while True:
        for device in select.select([uplink, *by_device], [], [], max(0, queue[0][0] - time.time()) if queue else 1)[0]:
            for _ in range(64):
                try:
                    data = os.read(device, 65536)
                except OSError:
                    break
                is_from_node = device == uplink
                if data[0] >> 4 != 4 or not (phone := by_address.get(data[16:20]) if is_from_node else by_device[device]):
                    continue
                profile, host = phone.profile, socket.inet_ntoa(data[12:16] if is_from_node else data[16:20])
                if host != "127.0.0.53" and (random.random() < profile.get("loss", 0) or (profile.get("blocks_udp") and data[9] == 17)
                                             or host not in profile.get("allowed_hosts", [host])):
                    continue
                due_time, key = time.time(), (phone.index, is_from_node)
                if "rate" in profile:
                    due_time = free_times[key] = max(due_time, free_times.get(key, 0)) + 8 * len(data) / profile["rate"]
                due_time += profile["far_delay"] if host in profile.get("far_hosts", ()) else profile["delay"]
                heapq.heappush(queue, (due_time + random.random() * profile.get("jitter", 0), next(counter), phone, is_from_node, host, data))
        while queue and queue[0][0] <= (now := time.time()):
            due_time, _, phone, is_from_node, host, data = heapq.heappop(queue)
            with contextlib.suppress(OSError):
                os.write(phone.device if is_from_node else uplink, data)
            kind = data[28:29].hex() if data[9] == 17 else "tcp" if len(data) > 20 + 4 * (data[32] >> 4) else "ack"
            output.write(f"{now:.3f} {phone.index} {host} {int(is_from_node)} {kind} {len(data)} {now - due_time:.3f}\n")


monitored_network.forward_packets = forward_packets


def run_sync(phone, *arguments, executable=lab.EXECUTABLE, network_file="network.toml"):
    """Returns the result of one sync, with its packets as (time, host, is_from_node, kind, size, link lag)."""
    start_time, offset = time.time(), os.path.getsize("packets.txt")
    process = subprocess.run([*phone.prefix, executable, "sync", "--json", "--network", network_file, *arguments], capture_output=True, text=True)
    result = json.loads(process.stdout or json.dumps({"status": "crashed", "reason": process.stderr[-300:], "tip": None, "elapsed_ms": 0}))
    with open("packets.txt") as file:
        file.seek(offset)
        rows = [row for row in map(str.split, file) if len(row) == 7 and row[1] == str(phone.index)]
    result["packets"] = [(round(float(row[0]) - start_time, 3), row[2], row[3] == "1", row[4], int(row[5]), float(row[6])) for row in rows]
    return result

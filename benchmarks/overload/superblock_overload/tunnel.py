"""A user-space link that carries every packet of 10.0.0.0/8 in this network namespace.

10.1.0.0/16 has the nodes. Any other address is a phone's.
"""

import fcntl
import heapq
import itertools
import math
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
import zlib
from collections.abc import MutableSequence
from contextlib import ExitStack
from pathlib import Path
from typing import cast

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
NODE_PREFIX = bytes([10, 1])
# The source of a socket that has chosen none.
DEFAULT_ADDRESS = bytes([10, 0, 0, 1])
# For generators that give each phone an address.
PHONE_NETWORK = "10.128.0.0/9"
# 10.64.0.0/10 has the addresses that the tunnel gives to the phones of other generators.
MAPPED_NETWORK, MAPPED_ADDRESS_COUNT = 0x0A40_0000, 1 << 22
SOURCE_OFFSET, DESTINATION_OFFSET = 12, 16
PHONE_DELAY_SECONDS, NODE_DELAY_SECONDS = 0.05, 0.001
QUEUE_SECONDS = 0.25
# The tunnel's own cost, from which only the length of its queue is derived.
BASE_PACKET_SECONDS = 25e-6
COUNTER_NAMES = ["udp from phones", "tcp from phones", "to phones", "between nodes", "dropped"]
PHONE_UDP, PHONE_TCP, TO_PHONES, BETWEEN_NODES, DROPPED = range(len(COUNTER_NAMES))


def replace_address(packet: bytes, offset: int, address: bytes) -> bytes:
    """Returns the TCP or UDP `packet`, which has no IP options, with `address` at `offset` and updated checksums."""
    result = bytearray(packet)
    difference = int.from_bytes(packet[offset : offset + 4]) - int.from_bytes(address)
    result[offset : offset + 4] = address
    for index in (10, 26 if packet[9] == socket.IPPROTO_UDP else 36):
        result[index : index + 2] = ((int.from_bytes(packet[index : index + 2]) + difference) % 0xFFFF).to_bytes(2)
    return bytes(result)


def map_phone_address(packet: bytes) -> bytes:
    """Gives each datagram session and each connection of DEFAULT_ADDRESS an address, and restores it in replies."""
    if packet[SOURCE_OFFSET:DESTINATION_OFFSET] == DEFAULT_ADDRESS:
        flow = packet[29:33] if packet[9] == socket.IPPROTO_UDP else packet[20:22]
        address = MAPPED_NETWORK + zlib.crc32(flow) % MAPPED_ADDRESS_COUNT
        return replace_address(packet, SOURCE_OFFSET, address.to_bytes(4))
    if 0 <= int.from_bytes(packet[DESTINATION_OFFSET:20]) - MAPPED_NETWORK < MAPPED_ADDRESS_COUNT:
        return replace_address(packet, DESTINATION_OFFSET, DEFAULT_ADDRESS)
    return packet


class NodeLinks:
    """One queue for each node, which all of its packets pass in both directions.

    A node's index is the last byte of its address. All processes share the settings and the counters.
    """

    def __init__(self) -> None:
        # Packets per second.
        self.rates = multiprocessing.RawArray("d", [math.inf] * 256)
        # The packets that a packet between two nodes counts as.
        self.node_packet_cost = multiprocessing.RawValue("d", 1)
        # The packets that were offered, dropped ones included.
        self.offered_counts = multiprocessing.RawArray("d", 256)
        self._free_times = [0.0] * 256

    def enqueue_packet(self, index: int, now: float, cost: float) -> float | None:
        """Returns the time at which the packet leaves the link of the node with `index`, or None if it is dropped."""
        self.offered_counts[index] += cost
        if self._free_times[index] > now + QUEUE_SECONDS:
            return None
        self._free_times[index] = max(self._free_times[index], now) + cost / self.rates[index]
        return self._free_times[index]

    def forward_packet(self, sender: int, receiver: int, now: float) -> float | None:
        """Like `enqueue_packet`, for the links of both ends. A phone's index is 0."""
        cost = self.node_packet_cost.value if sender and receiver else 1
        send_time = self.enqueue_packet(sender, now, cost) if sender else now
        if send_time is None or not receiver:
            return send_time
        receive_time = self.enqueue_packet(receiver, now, cost)
        return None if receive_time is None else send_time + receive_time - now


class Tunnel:
    """Each packet of a phone takes `packet_seconds` of CPU time, and a share of a link of `link_rate` packets/s."""

    def __init__(self, packet_seconds: float, link_rate: float, maps_addresses: bool, drops_relays: bool) -> None:
        self._packet_seconds, self._link_rate = packet_seconds, link_rate
        self._maps_addresses, self._drops_relays = maps_addresses, drops_relays
        # By device, the totals of COUNTER_NAMES.
        self._counts: dict[str, MutableSequence[int]] = {}
        # By the last byte of a node's address.
        self.is_offline = multiprocessing.RawArray("b", 256)
        # While it is set, no stream passes between a node with an even index and one with an odd index.
        self.is_partitioned = multiprocessing.RawValue("b", False)
        self.node_links = NodeLinks()
        commands = f"""link set lo up
            address add {socket.inet_ntoa(DEFAULT_ADDRESS)}/8 dev lo
            rule add priority 1 from 127.0.0.0/8 lookup local
            rule add priority 4 lookup local
            rule delete priority 0"""
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        Path("/proc/sys/net/ipv4/conf/all/accept_local").write_text("1")

    def start_process(self, core: int, stack: ExitStack, host: str | None = None) -> int:
        """Forwards the packets of `host`, or all others, on `core`. Returns the process id."""
        name, table = f"tunnel{len(self._counts)}", 100 + len(self._counts)
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
        self._counts[name] = cast(MutableSequence[int], multiprocessing.RawArray("q", len(COUNTER_NAMES)))
        rules = [f"2 to {host}", f"2 from {host}"] if host else ["3 to 10.0.0.0/8"]
        commands = [
            f"link set {name} txqueuelen {int(QUEUE_SECONDS / (BASE_PACKET_SECONDS + self._packet_seconds))} up",
            f"route add 10.0.0.0/8 dev {name} src {socket.inet_ntoa(DEFAULT_ADDRESS)} table {table}",
            *(f"rule add priority {rule} iif lo lookup {table}" for rule in rules),
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        # A queueing discipline would block the senders' sockets, and not drop.
        subprocess.run(["tc", "qdisc", "replace", "dev", name, "root", "noqueue"], check=True)
        arguments = (core, device, self._counts[name])
        process = multiprocessing.get_context("fork").Process(target=self._forward_packets, args=arguments)
        process.start()
        stack.callback(process.kill)
        assert process.pid
        return process.pid

    def read_counts(self, device_count: int | None = None) -> list[int]:
        """Returns the totals of COUNTER_NAMES on the first devices. What a full queue drops counts only as dropped."""
        names = list(self._counts)[:device_count]
        counts = [sum(values) for values in zip(*(self._counts[name] for name in names), strict=True)]
        rows = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()]
        counts[DROPPED] += sum(int(row[1].split()[11]) for row in rows if row[0].strip() in names)
        return counts

    def _forward_packets(self, core: int, device: int, counts: MutableSequence[int]) -> None:
        os.sched_setaffinity(0, [core])
        # The tunnel precedes the nodes, as a kernel's packet processing does.
        os.nice(-10)
        is_offline, node_links = self.is_offline, self.node_links
        # A heap by the time of delivery, and then by the order of arrival.
        queue: list[tuple[float, int, bytes]] = []
        serial_numbers, link_free_time = itertools.count(), 0.0
        while True:
            now = time.monotonic()
            while queue and queue[0][0] <= now:
                os.write(device, heapq.heappop(queue)[2])
            try:
                packet = os.read(device, 2048)
            except BlockingIOError:
                select.select([device], [], [], min(queue[0][0] - now, 1) if queue else 1)
                continue
            sender = packet[15] if packet[12:14] == NODE_PREFIX else 0
            receiver = packet[19] if packet[16:18] == NODE_PREFIX else 0
            is_udp = packet[9] == socket.IPPROTO_UDP
            if packet[0] != 0x45 or is_offline[sender]:
                continue
            is_between_nodes = sender and receiver
            counts[
                BETWEEN_NODES if is_between_nodes else TO_PHONES if sender else PHONE_UDP if is_udp else PHONE_TCP
            ] += 1
            if is_offline[receiver]:
                continue
            if is_between_nodes:
                is_lost = self._drops_relays if is_udp else self.is_partitioned.value and (sender + receiver) % 2
                if not is_lost and (delivery_time := node_links.forward_packet(sender, receiver, now)):
                    heapq.heappush(queue, (delivery_time + NODE_DELAY_SECONDS, next(serial_numbers), packet))
                continue
            delivery_time = node_links.forward_packet(sender, receiver, now)
            if delivery_time is None or link_free_time > now + QUEUE_SECONDS:
                counts[DROPPED] += 1
                continue
            link_free_time = max(link_free_time, now) + 1 / self._link_rate
            if self._maps_addresses and (is_udp or packet[9] == socket.IPPROTO_TCP):
                packet = map_phone_address(packet)
            delivery_time = max(delivery_time, link_free_time) + PHONE_DELAY_SECONDS
            heapq.heappush(queue, (delivery_time, next(serial_numbers), packet))
            end_time = time.monotonic() + self._packet_seconds
            while time.monotonic() < end_time:
                pass

"""A TCP and UDP relay between one wallet process and one node. It records the traffic's timing, and can spoil it."""

import asyncio
import itertools
import socket
import struct
import time
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass

from superblock_verifier.encoding import Reader

from .records import Json, get_key

MAXIMUM_PACKET_BYTES = 65_536
DATAGRAM_CHANNEL = 0
# A datagram starts with its type and its tag.
HEADER_BYTES = 9
CLAIM_REQUEST = 0x11
RELAY_REQUEST = 0x14
BUNDLE = 0x19
CLAIM_REPLY = 0x91
KNOWN_TIPS_REPLY = 0x94
DATA_REPLY = 0x92
ADMISSION_REPLIES = (0x95, 0x97)
# A hello is a claim request in which these bytes follow the nonce.
HELLO_MARKER, HELLO_MARKER_OFFSET = bytes([0, 2]), HEADER_BYTES + 16
MAXIMUM_CLAIM_BYTES = 202
# The field `tcpi_last_data_sent` of Linux's `struct tcp_info`, in milliseconds.
LAST_DATA_SENT = struct.Struct("44xI")


@dataclass(frozen=True)
class LinkFault:
    reply_delay: float = 0
    """Seconds from a request until the reply is forwarded."""
    reply_limit: float = float("inf")
    """The number of datagrams and TCP reads from the node after which everything is dropped."""
    blocks_udp: bool = False


def bind_sockets() -> tuple[socket.socket, socket.socket]:
    """Returns a TCP listener and a UDP socket on the same free loopback port."""
    while True:
        listener, datagram_socket = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM)
        with suppress(OSError):
            datagram_socket.bind(listener.getsockname())
            datagram_socket.setblocking(False)
            return listener, datagram_socket
        listener.close()
        datagram_socket.close()


def split_bundle(packet: bytes) -> list[bytes]:
    """Returns the requests of a wallet's `packet`."""
    if not packet.startswith(bytes([BUNDLE])):
        return [packet]
    reader = Reader(packet[HEADER_BYTES:])
    return [reader.read_bytes(reader.read_varint(64)) for _ in range(reader.read_varint(64))]


def read_connect_time(writer: asyncio.StreamWriter) -> float:
    """Returns when the kernel accepted a stream on which nothing was written. A busy relay learns of it later."""
    information = writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, LAST_DATA_SENT.size)
    return time.time() - float(LAST_DATA_SENT.unpack(information)[0]) / 1000


class Relay:
    def __init__(self, peer: str, fault: LinkFault) -> None:
        self._keys, address = peer.split("@")
        host, port = address.rsplit(":", 1)
        self._node_address, self._fault = (socket.gethostbyname(host), int(port)), fault
        self._packets: list[tuple[float, str, int, int]] = []
        self._entry_packets: list[tuple[float, str, int, int]] = []
        self._hello_tags: set[bytes] = set()
        self._recorded_datagrams: list[tuple[float, str]] = []
        self._claim_datagrams: list[tuple[float, str]] = []
        self._relay_headers: set[bytes] = set()
        self._reply_count = 0
        self._has_claim_request = False
        self._has_data_datagram = False
        self._stream_numbers = itertools.count(DATAGRAM_CHANNEL + 1)
        self._tasks: set[asyncio.Task[None]] = set()

    async def start_listening(self, stack: AsyncExitStack) -> str:
        """Returns the peer address to give to the wallet."""
        listener, datagram_socket = bind_sockets()
        stack.enter_context(datagram_socket)
        node_socket = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        node_socket.setblocking(False)
        stack.push_async_callback(self._cancel_tasks)
        stack.callback((await asyncio.start_server(self._relay_connection, sock=listener)).close)
        self._tasks.add(asyncio.create_task(self._relay_datagrams(datagram_socket, node_socket)))
        return f"{self._keys}@127.0.0.1:{listener.getsockname()[1]}"

    def create_record(self) -> Json:
        """Each packet is a time, an event, a byte count, and `DATAGRAM_CHANNEL` or the number of its stream.

        The events are `request`, `reply`, `close` by the wallet and `failure` of the node. The requests for
        other peers' claims and their replies are also recorded whole, and so is each claim by datagram.

        `entry_packets` are the datagrams of admission, and all that precede the first request for the node's claim.
        An entry need not be drawn, so they neither start its window nor count as its answer.
        """
        return {
            "node": get_key(self._keys),
            "signing_key": self._keys[64:],
            "is_intact": self._fault == LinkFault(),
            "is_cut": self._reply_count > self._fault.reply_limit,
            "has_claim_request": self._has_claim_request,
            "has_data_datagram": self._has_data_datagram,
            "packets": self._packets,
            "entry_packets": self._entry_packets,
            "relay_datagrams": self._recorded_datagrams,
            "claim_datagrams": self._claim_datagrams,
        }

    async def _cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _record_packet(self, event: str, channel: int, data: bytes = b"") -> None:
        is_for_entry = channel == DATAGRAM_CHANNEL and not self._record_datagram(event == "request", data)
        (self._entry_packets if is_for_entry else self._packets).append((time.time(), event, len(data), channel))

    def _record_datagram(self, is_request: bool, data: bytes) -> bool:
        """Returns whether the datagram concerns the node as a peer."""
        kind, tag = data[0] if data else 0, data[1:HEADER_BYTES]
        if is_request and kind == CLAIM_REQUEST and data.startswith(HELLO_MARKER, HELLO_MARKER_OFFSET):
            self._hello_tags.add(tag)
        if tag in self._hello_tags or (not is_request and kind in ADMISSION_REPLIES):
            return False
        self._has_claim_request |= is_request and kind == CLAIM_REQUEST
        self._has_data_datagram |= not is_request and kind == DATA_REPLY
        is_relay_request = is_request and kind == RELAY_REQUEST
        if is_relay_request:
            self._relay_headers.add(bytes([DATA_REPLY]) + tag)
        if is_relay_request or data[:HEADER_BYTES] in self._relay_headers:
            self._recorded_datagrams.append((time.time(), data.hex()))
        if not is_request and kind in (CLAIM_REPLY, KNOWN_TIPS_REPLY):
            self._claim_datagrams.append((time.time(), data[HEADER_BYTES:][:MAXIMUM_CLAIM_BYTES].hex()))
        return self._has_claim_request

    async def _admit_reply(self, channel: int, data: bytes, request_time: float) -> bool:
        """Waits for the fault's delay, and returns whether `data` is to be forwarded."""
        await asyncio.sleep(request_time + self._fault.reply_delay - time.time())
        self._reply_count += 1
        if self._reply_count > self._fault.reply_limit:
            return False
        self._record_packet("reply", channel, data)
        return True

    async def _relay_datagrams(self, wallet_socket: socket.socket, node_socket: socket.socket) -> None:
        loop, wallet_address = asyncio.get_running_loop(), None

        async def send_reply(data: bytes) -> None:
            if await self._admit_reply(DATAGRAM_CHANNEL, data, time.time()) and wallet_address:
                wallet_socket.sendto(data, wallet_address)

        async def forward_replies() -> None:
            while True:
                data, source = await loop.sock_recvfrom(node_socket, MAXIMUM_PACKET_BYTES)
                # Another node can answer an earlier relay that had the same local port.
                if source == self._node_address:
                    self._tasks.add(asyncio.create_task(send_reply(data)))

        while True:
            data, address = await loop.sock_recvfrom(wallet_socket, MAXIMUM_PACKET_BYTES)
            if wallet_address is None:
                self._tasks.add(asyncio.create_task(forward_replies()))
            wallet_address = address
            for request in split_bundle(data):
                self._record_packet("request", DATAGRAM_CHANNEL, request)
            if not self._fault.blocks_udp:
                node_socket.sendto(data, self._node_address)

    async def _relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._tasks.add(asyncio.create_task(self._forward_stream(reader, writer)))

    async def _forward_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request_time, is_closed_by_wallet, channel = time.time(), False, next(self._stream_numbers)
        self._packets.append((read_connect_time(writer), "request", 0, channel))

        async def forward_requests(node_writer: asyncio.StreamWriter) -> None:
            nonlocal request_time, is_closed_by_wallet
            with closing(node_writer), suppress(OSError):
                while data := await reader.read(MAXIMUM_PACKET_BYTES):
                    request_time = time.time()
                    self._record_packet("request", channel, data)
                    node_writer.write(data)
            is_closed_by_wallet = True
            self._record_packet("close", channel)

        with closing(writer), suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection(*self._node_address)
            self._tasks.add(asyncio.create_task(forward_requests(node_writer)))
            while data := await node_reader.read(MAXIMUM_PACKET_BYTES):
                if await self._admit_reply(channel, data, request_time) and not is_closed_by_wallet:
                    writer.write(data)
                    await writer.drain()
        if not is_closed_by_wallet:
            self._record_packet("failure", channel)

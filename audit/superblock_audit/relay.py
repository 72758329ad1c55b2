"""A TCP and UDP relay between one wallet process and one node. It records the traffic's timing, and can spoil it."""

import asyncio
import itertools
import os
import socket
import struct
import time
from collections import defaultdict, deque
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial

from superblock_verifier.consensus import InvalidProofError
from superblock_verifier.datagram import SHORT_HASH_BYTES, read_claim
from superblock_verifier.encoding import Reader, encode_varint

from .noise import StreamDecryptor
from .records import Json, get_key

MAXIMUM_PACKET_BYTES = 65_536
DATAGRAM_CHANNEL = 0
# A datagram starts with its type and its tag.
HEADER_BYTES = 9
NONCE_BYTES = 16
CLAIM_REQUEST = 0x11
RELAY_REQUEST = 0x14
BUNDLE = 0x19
CLAIM_REPLY = 0x91
# With known tips, and each with the overload mark.
CLAIM_REPLIES = (CLAIM_REPLY, 0x94, 0x99, 0x9C)
HELLO_REPLIES = (0x95, 0x9D)
# The requests for data, queries, relayed claims and attestations.
COOKIE_REQUESTS = (0x12, 0x13, RELAY_REQUEST, 0x16)
COOKIE_BYTES = 8
DATA_REPLY = 0x92
# A chunk's bytes follow its body length and its offset.
CHUNK_BYTES_OFFSET = HEADER_BYTES + 8
ADMISSION_REPLIES = (0x95, 0x97)
# A hello is a claim request in which these bytes follow the nonce.
HELLO_MARKER, HELLO_MARKER_OFFSET = bytes([0, 2]), HEADER_BYTES + NONCE_BYTES
MAXIMUM_CLAIM_BYTES = 202
# The types of a stream's requests. An entry serves the last ones without being drawn.
STREAM_BATCH, STREAM_SIGNED_BATCH, STREAM_RELAY = 9, 19, 15
STREAM_UPDATE, STREAM_CLAIM_REQUESTS = 1, (0, 18)
STREAM_ENTRY_REQUESTS = (14, STREAM_RELAY, 16, 17, 20)
# The types of its responses.
STREAM_CLAIMS, STREAM_RELAYED_CLAIMS, STREAM_STATUSES = (0, 7, 13), 10, (14, 15)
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


def split_replies(packet: bytes) -> list[bytes]:
    """Returns the replies of a node's `packet`. A data reply can be followed by another."""
    if packet.startswith(bytes([DATA_REPLY])):
        with suppress(InvalidProofError):
            length = Reader(packet[CHUNK_BYTES_OFFSET:]).read_varint(64)
            end = CHUNK_BYTES_OFFSET + len(encode_varint(length)) + length
            if packet.startswith(bytes([DATA_REPLY]), end):
                return [packet[:end], packet[end:]]
    return [packet]


def split_batch(message: bytes) -> tuple[bytes, list[bytes]]:
    """Returns the tip that a wallet's `message` on a stream names, or no bytes, and its requests."""
    if message[0] not in (STREAM_BATCH, STREAM_SIGNED_BATCH):
        return b"", [message]
    reader = Reader(message[1:])
    has_tip = bool(reader.read_bytes(NONCE_BYTES) if message[0] == STREAM_SIGNED_BATCH else reader.read_varint(1))
    tip = reader.read_bytes(SHORT_HASH_BYTES * has_tip)
    return tip, [reader.read_bytes(reader.read_varint(64)) for _ in range(reader.read_varint(64))]


def read_connect_time(writer: asyncio.StreamWriter) -> float:
    """Returns when the kernel accepted a stream on which nothing was written. A busy relay learns of it later."""
    information = writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, LAST_DATA_SENT.size)
    return time.time() - float(LAST_DATA_SENT.unpack(information)[0]) / 1000


class Relay:
    def __init__(self, peer: str, fault: LinkFault, genesis_hash: bytes, private_key: bytes) -> None:
        """`private_key` is that of the node, so that the relay can read its streams."""
        self._create_decryptor = partial(StreamDecryptor, genesis_hash, private_key)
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
        self._has_read_reply = False
        self._statuses: list[tuple[float, str]] = []
        self._entry_streams: set[int] = set()
        self._named_tips: set[bytes] = set()
        self._request_counts: dict[int, int] = defaultdict(int)
        self._stream_relay_tags: dict[int, deque[bytes]] = defaultdict(deque)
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
        other peers' claims and their replies are also recorded whole, and so are the node's own claims and statuses.
        Those of a stream are recorded as the datagrams that would carry them.

        `entry_packets` are those of admission, and all that precede the first request for the node's claim. An entry
        need not be drawn, so they do not start its window. `has_read_reply` says that a request depended on a reply.
        """
        packets: list[tuple[float, str, int, int]] = []
        entry_packets = list(self._entry_packets)
        for packet in self._packets:
            (entry_packets if packet[3] in self._entry_streams else packets).append(packet)
        return {
            "node": get_key(self._keys),
            "signing_key": self._keys[64:],
            "is_intact": self._fault == LinkFault(),
            "is_cut": self._reply_count > self._fault.reply_limit,
            "has_claim_request": self._has_claim_request,
            "has_read_reply": self._has_read_reply,
            "packets": packets,
            "entry_packets": entry_packets,
            "statuses": self._statuses,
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
        self._has_read_reply |= is_request and kind in COOKIE_REQUESTS
        if not is_request and kind in HELLO_REPLIES:
            self._statuses.append((time.time(), data[HEADER_BYTES:].hex()))
        if tag in self._hello_tags or (not is_request and kind in ADMISSION_REPLIES):
            return False
        self._has_claim_request |= is_request and kind == CLAIM_REQUEST
        is_relay_request = is_request and kind == RELAY_REQUEST
        if is_relay_request:
            self._relay_headers.add(bytes([DATA_REPLY]) + tag)
        if is_relay_request or data[:HEADER_BYTES] in self._relay_headers:
            self._recorded_datagrams.append((time.time(), data.hex()))
        if not is_request and kind in CLAIM_REPLIES:
            self._record_claim(data[HEADER_BYTES:])
        return self._has_claim_request

    def _record_claim(self, data: bytes) -> None:
        """Zeros replace the details that a stream sends apart."""
        self._claim_datagrams.append((time.time(), data[:MAXIMUM_CLAIM_BYTES].ljust(MAXIMUM_CLAIM_BYTES, b"\0").hex()))

    def _record_stream_request(self, channel: int, message: bytes) -> None:
        tip, requests = split_batch(message)
        self._named_tips.add(tip)
        kinds, is_first = {request[0] for request in requests}, self._request_counts[channel] == 0
        self._request_counts[channel] += 1
        self._has_read_reply |= not is_first
        self._has_claim_request |= not tip and not kinds.isdisjoint((STREAM_UPDATE, *STREAM_CLAIM_REQUESTS))
        if self._has_claim_request and not kinds.issubset(STREAM_ENTRY_REQUESTS):
            self._entry_streams.discard(channel)
        elif is_first:
            self._entry_streams.add(channel)
        for request in filter(lambda request: request[0] == STREAM_RELAY, requests):
            tag = os.urandom(HEADER_BYTES - 1)
            self._stream_relay_tags[channel].append(tag)
            datagram = bytes([RELAY_REQUEST]) + tag + bytes(COOKIE_BYTES) + request[1:]
            self._recorded_datagrams.append((time.time(), datagram.hex()))

    def _record_stream_response(self, channel: int, message: bytes) -> None:
        kind, body = message[0], message[1:]
        if kind in STREAM_CLAIMS:
            # A node also serves a recent ancestor of its tip that a request names, as unready. That is not its claim.
            with suppress(InvalidProofError):
                claim = read_claim(Reader(body + bytes(MAXIMUM_CLAIM_BYTES)))
                if claim.is_ready or claim.hash[:SHORT_HASH_BYTES] not in self._named_tips or kind != STREAM_CLAIMS[0]:
                    self._record_claim(body)
        elif kind in STREAM_STATUSES:
            self._statuses.append((time.time(), body.hex()))
        elif kind == STREAM_RELAYED_CLAIMS and (tags := self._stream_relay_tags[channel]):
            chunk = len(body).to_bytes(4) + bytes(4) + encode_varint(len(body)) + body
            self._recorded_datagrams.append((time.time(), (bytes([DATA_REPLY]) + tags.popleft() + chunk).hex()))

    async def _admit_reply(self, channel: int, data: bytes, request_time: float) -> bool:
        """Waits for the fault's delay, and returns whether `data` is to be forwarded."""
        await asyncio.sleep(request_time + self._fault.reply_delay - time.time())
        self._reply_count += 1
        if self._reply_count > self._fault.reply_limit:
            return False
        for reply in split_replies(data) if channel == DATAGRAM_CHANNEL else [data]:
            self._record_packet("reply", channel, reply)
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
        if not self._has_claim_request:
            self._entry_streams.add(channel)
        decryptor = self._create_decryptor()

        async def read_requests() -> bytes:
            """Returns the wallet's next frames, or nothing once it has closed the stream."""
            nonlocal request_time, is_closed_by_wallet
            with suppress(OSError):
                while data := await reader.read(MAXIMUM_PACKET_BYTES):
                    request_time = time.time()
                    self._record_packet("request", channel, data)
                    frames, messages = decryptor.convert_bytes(data, is_request=True)
                    for message in messages:
                        self._record_stream_request(channel, message)
                    if frames:
                        return frames
            is_closed_by_wallet = True
            self._record_packet("close", channel)
            return b""

        async def forward_requests(node_writer: asyncio.StreamWriter) -> None:
            with closing(node_writer):
                while frames := await read_requests():
                    node_writer.write(frames)

        with closing(writer), suppress(OSError):
            # The first request shows what a stream is for, also if the node is dead.
            if not (first_frames := await read_requests()):
                return
            node_reader, node_writer = await asyncio.open_connection(*self._node_address)
            node_writer.write(first_frames)
            self._tasks.add(asyncio.create_task(forward_requests(node_writer)))
            while data := await node_reader.read(MAXIMUM_PACKET_BYTES):
                frames, messages = decryptor.convert_bytes(data, is_request=False)
                if frames and await self._admit_reply(channel, frames, request_time) and not is_closed_by_wallet:
                    for message in filter(None, messages):
                        self._record_stream_response(channel, message)
                    writer.write(frames)
                    await writer.drain()
        if not is_closed_by_wallet:
            self._record_packet("failure", channel)

"""A phone's link to a devnet: a relay on loopback that delays and counts TCP and UDP payloads."""

import asyncio
import re
import socket
from contextlib import suppress
from functools import partial

from support import find_free_port

DELAY_SECONDS = 0.05


class Link:
    def __init__(self) -> None:
        self.byte_count = 0
        self.is_offline = False
        self.upstream_sockets: dict[tuple[int, tuple[str, int]], socket.socket] = {}

    async def relay_peers(self, network: str) -> str:
        """Returns the text of the network file `network` with each peer's port replaced by its relay's."""
        relay_ports = {}
        for port in map(int, re.findall(r"@127\.0\.0\.1:(\d+)", network)):
            relay_ports[port] = find_free_port()
            await asyncio.start_server(partial(self.relay_connection, port), "127.0.0.1", relay_ports[port])
            relay = socket.socket(type=socket.SOCK_DGRAM)
            relay.bind(("127.0.0.1", relay_ports[port]))
            asyncio.get_running_loop().add_reader(relay, self.relay_request, relay, port)
        return re.sub(r"(?<=@127\.0\.0\.1:)\d+", lambda match: str(relay_ports[int(match[0])]), network)

    def forward_datagram(self, datagram: bytes, sender: socket.socket, destination: tuple[str, int]) -> None:
        self.byte_count += len(datagram)
        if not self.is_offline:
            asyncio.get_running_loop().call_later(DELAY_SECONDS, sender.sendto, datagram, destination)

    def relay_request(self, relay: socket.socket, port: int) -> None:
        datagram, source = relay.recvfrom(65536)
        if (port, source) not in self.upstream_sockets:
            upstream = self.upstream_sockets[port, source] = socket.socket(type=socket.SOCK_DGRAM)
            asyncio.get_running_loop().add_reader(
                upstream, lambda: self.forward_datagram(upstream.recv(65536), relay, source)
            )
        self.forward_datagram(datagram, self.upstream_sockets[port, source], ("127.0.0.1", port))

    async def relay_connection(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.is_offline:
            writer.close()
            return
        # The TCP handshake's round trip.
        await asyncio.sleep(2 * DELAY_SECONDS)
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self.copy_stream(reader, upstream_writer), self.copy_stream(upstream_reader, writer))
        except (ConnectionError, asyncio.CancelledError):
            writer.close()

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def deliver_chunk(chunk: bytes) -> None:
            if not writer.is_closing():
                writer.write(chunk)

        with suppress(ConnectionError):
            while (chunk := await reader.read(65536)) and not self.is_offline:
                self.byte_count += len(chunk)
                asyncio.get_running_loop().call_later(DELAY_SECONDS, deliver_chunk, chunk)
        asyncio.get_running_loop().call_later(DELAY_SECONDS, writer.close)

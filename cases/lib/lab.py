"""Runs real `superblock` processes in a private network namespace, with an emulated link and name server.

Importing this module re-executes the script under `unshare`. The first argument is the executable.
"""
import atexit
import contextlib
import fcntl
import heapq
import itertools
import json
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any
from collections.abc import Callable, Iterable

EXECUTABLE = os.path.abspath(sys.argv[1])
if not os.environ.get("IN_PRIVATE_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-rnm", sys.executable, *sys.argv], {**os.environ, "IN_PRIVATE_NAMESPACE": "1"})
DIRECTORY = tempfile.mkdtemp(prefix="superblock-lab-")
os.chdir(DIRECTORY)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PROCESSES: list[subprocess.Popen] = []
COUNTER = itertools.count()


@atexit.register
def stop_processes() -> None:
    for process in PROCESSES:
        process.kill()
    for process in PROCESSES:
        process.wait()
    shutil.rmtree(DIRECTORY, ignore_errors=True)


def report_result(passed: bool, figure: str) -> None:
    print(figure)
    sys.exit(0 if passed else 1)


def start_process(*command: object, **options: Any) -> subprocess.Popen:
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **options}
    PROCESSES.append(subprocess.Popen([*map(str, command)], **options))
    return PROCESSES[-1]


def start_thread(target: Callable, *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def run_command(*arguments: object) -> str:
    return subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True, check=True).stdout.strip()


def run_client(network_file: str, *arguments: object, command: str = "sync") -> dict:
    full_command = [EXECUTABLE, command, "--json", "--network", network_file, *map(str, arguments)]
    result = subprocess.run(full_command, capture_output=True, text=True)
    if not result.stdout.strip():
        report_result(False, f"{command} exited {result.returncode}: {result.stderr.strip().splitlines()[0]}")
    return json.loads(result.stdout)


def describe_sync(result: dict) -> str:
    outcome = result["reason"] or result["tip"]["height"]
    return f"{result['status']} {outcome} in {result['elapsed_ms']:.0f} ms, {len(result['peers'])} peers"


def wait_until(predicate: Callable[[], object], timeout_seconds: float = 40) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if predicate():
                return True
        time.sleep(0.05)
    return False


def generate_history(*arguments: object, block_count: int = 20_000) -> None:
    run_command("generate", "--blocks", block_count, "--output-directory", "history", *arguments)


def write_network_file(peers: Iterable[str]) -> str:
    path = f"network-{next(COUNTER)}.toml"
    peer_arguments = [part for peer in peers for part in ("--peer", peer)]
    run_command("network-file", "--network", "history/network.toml", "--output", path, *peer_arguments)
    return path


def add_address(address: str) -> None:
    subprocess.run(["ip", "addr", "add", address, "dev", "lo", *["nodad"] * (":" in address)], check=True)


def build_clock_wrapper(offset: str) -> list[str]:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", f"FAKETIME={offset}"]


class Node:
    """A node on port 7400 + index. A hostile one serves a lighter fork, with true ancestors, on 127.0.0.1."""

    def __init__(self, index: int, *arguments: object, host: str = "0.0.0.0", is_hostile: bool = False, fork_depth: int = 1000,
                 key_index: int | None = None, wrapper: Iterable[str] = (), **options: Any) -> None:
        self.index, self.port, self.data_directory = index, 7400 + index, f"data-{index}"
        key_file = f"{index if key_index is None else key_index}.key"
        self.key = run_command("key", "show" if os.path.exists(key_file) else "generate", key_file).split()[-1]
        if is_hostile:
            command = ["hostile-node", "--history-directory", "history", "--listen", f"127.0.0.1:{self.port}",
                       "--strategy", "private-fork", "--fork-depth", str(fork_depth), "--fault", "none", "--seed", "3"]
        else:
            if not os.path.exists(self.data_directory):
                shutil.copytree("history", self.data_directory)
            command = ["node", "--data-directory", self.data_directory, "--listen", f"{host}:{self.port}"]
        common = ["--network", "history/network.toml", "--key-file", key_file, "--http", f"127.0.0.1:{8400 + index}"]
        self.process = start_process(*wrapper, EXECUTABLE, *command, *common, *arguments, **options)
        assert wait_until(self.get_status), f"node {index} did not start"

    def request_json(self, path: str, body: bytes | None = None) -> dict:
        return json.load(HTTP.open(f"http://127.0.0.1:{8400 + self.index}{path}", body, 3))

    def get_status(self) -> dict:
        return self.request_json("/v1/status")

    def get_tip(self) -> dict:
        return self.get_status()["tip"]

    def format_peer(self, host: str = "127.0.0.1") -> str:
        return f"{self.key}@{host}:{self.port}"

    def format_link_peer(self) -> str:
        return self.format_peer(f"10.9.0.{10 + self.index}")


class Packet:
    """An IPv4 packet between a client and the node at 10.9.0.(10 + node_index)."""

    def __init__(self, data: bytes) -> None:
        self.size, self.node_index, self.is_udp = len(data), data[19] - 10, data[9] == socket.IPPROTO_UDP
        self.is_from_node = 7400 <= int.from_bytes(data[20:22], "big") < 7600


class Link:
    """Mirrors packets for 10.9.0.0/24 to local ports, and drops those for 2001:db8:dead::/64.

    `get_delay` returns a packet's one-way delay in seconds, or None to drop it.
    """

    def __init__(self, get_delay: Callable[[Packet], float | None] = lambda packet: 0.05) -> None:
        self.get_delay, self.byte_count, self.packet_count = get_delay, 0, 0
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, 0x400454CA, struct.pack("16sH", b"link0", 0x1001))
        for command in ("addr add 10.9.0.1/24 dev link0", "addr add 2001:db8:dead::1/64 dev link0 nodad",
                        "link set link0 txqueuelen 10000 up"):
            subprocess.run(["ip", *command.split()], check=True)
        start_thread(self.forward_packets)

    def forward_packets(self) -> None:
        queue: list[tuple[float, int, bytes]] = []
        while True:
            if select.select([self.device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
                data = os.read(self.device, 65536)
                if data[0] >> 4 == 4:
                    self.byte_count += len(data)
                    self.packet_count += 1
                    if (delay := self.get_delay(Packet(data))) is not None:
                        mirrored = data[:12] + data[16:20] + data[12:16] + data[20:]
                        heapq.heappush(queue, (time.monotonic() + delay, self.packet_count, mirrored))
            while queue and queue[0][0] <= time.monotonic():
                os.write(self.device, heapq.heappop(queue)[2])


def start_tcp_server(host: str, port: int, handle_connection: Callable[[socket.socket], object]) -> None:
    listener = socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET, backlog=512)

    def serve_connection(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            handle_connection(connection)

    def accept_connections() -> None:
        while True:
            start_thread(serve_connection, listener.accept()[0])

    start_thread(accept_connections)


def forward_connection(connection: socket.socket, port: int) -> None:
    with socket.create_connection(("127.0.0.1", port)) as upstream:
        while True:
            for source in select.select([connection, upstream], [], [])[0]:
                if not (data := source.recv(65536)):
                    return
                (upstream if source is connection else connection).sendall(data)


def start_name_server(records: dict[str, list[str]]) -> None:
    """Answers A and AAAA queries from `records`, as this namespace's only resolver."""
    Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.53", 53))

    def answer_queries() -> None:
        while True:
            query, source = server.recvfrom(512)
            end, labels = 12, []
            while query[end]:
                labels.append(query[end + 1:end + 1 + query[end]].decode())
                end += 1 + query[end]
            name, record_type = ".".join(labels), query[end + 2]
            family = socket.AF_INET6 if record_type == 28 else socket.AF_INET
            addresses = [socket.inet_pton(family, text) for text in records.get(name, []) if (":" in text) == (record_type == 28)]
            header = struct.pack(">5H", 0x8180 if name in records else 0x8183, 1, len(addresses), 0, 0)
            body = b"".join(b"\xc0\x0c" + struct.pack(">HHIH", record_type, 1, 60, len(address)) + address for address in addresses)
            server.sendto(query[:2] + header + query[12:end + 5] + body, source)

    start_thread(answer_queries)


def count_wrong_tips_behind_resolver(address_template: str) -> int:
    """Lists 1 honest and 7 hostile nodes by names that resolve to `address_template`, and syncs 12 times."""
    generate_history()
    nodes = [Node(index, host="127.0.0.1", is_hostile=index > 0) for index in range(8)]
    records = {f"n{node.index}.example": [address_template.format(20 + node.index)] for node in nodes}
    for node, (address,) in zip(nodes, records.values()):
        add_address(address)
        time.sleep(0.05)
        start_tcp_server(address, node.port, lambda connection, port=node.port: forward_connection(connection, port))
    start_name_server(records)
    network_file = write_network_file(node.format_peer(name) for node, name in zip(nodes, records))
    return sum(run_client(network_file)["tip"] != nodes[0].get_tip() for _ in range(12))

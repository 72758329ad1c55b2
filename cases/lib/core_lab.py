"""A network with peers, monitors and entries on 127.0.1.0/24, and a mock peer that signs claims. Wallets send from 127.0.0.1."""
import concurrent.futures
import contextlib
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path
from collections.abc import Callable, Iterable

import lab
from nacl.signing import SigningKey
from noise import ServerChannel, encode_varint
from superblock_verifier.consensus import Header, Network, compute_hash
from superblock_verifier.encoding import Reader

PORT, HTTP_PORT = 7400, 7401


class Member:
    """A key with the address 127.0.1.`index`, and its `superblock node` process once `start_node` has run."""

    def __init__(self, index: int, key_index: int | None = None) -> None:
        self.index, self.host, self.data_directory = index, f"127.0.1.{index}", f"data-{index}"
        self.key_file = f"{index if key_index is None else key_index}.key"
        self.key = lab.run_command("key", "show" if os.path.exists(self.key_file) else "generate", self.key_file).split()[-1]
        self.address, self.arguments, self.process = f"{self.key}@{self.host}:{PORT}", [], None
        self.listen_address, self.network_file, self.executable = f"{self.host}:{PORT}", "network.toml", lab.EXECUTABLE

    def start_node(self, *arguments: object, wrapper: Iterable[str] = ()) -> None:
        self.arguments = list(arguments) or self.arguments
        if not os.path.exists(self.data_directory):
            shutil.copytree("history", self.data_directory)
        self.process = lab.start_process(
            *wrapper, self.executable, "node", "--network", self.network_file, "--data-directory", self.data_directory,
            "--key-file", self.key_file, "--listen", self.listen_address, "--source-ip", self.host,
            "--http", f"{self.host}:{HTTP_PORT}", *self.arguments, stderr=open(f"node-{self.index}.log", "a"))

    def stop_node(self, signal_number: int = signal.SIGKILL) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()

    def request_json(self, path: str, body: bytes | None = None) -> dict:
        return json.load(lab.HTTP.open(f"http://{self.host}:{HTTP_PORT}{path}", body, 3))

    def get_tip(self) -> dict:
        return self.request_json("/v1/status")["tip"]

    def is_ready(self) -> bool:
        return self.request_json("/v1/status")["ready"]

    def is_attesting(self) -> bool:
        return self.request_json("/v1/peers")["ready"] and self.is_ready()

    def list_marks(self) -> dict[str, str]:
        """Returns "status:cause" by the first 8 digits of each marked key."""
        peers = self.request_json("/v1/peers")["peers"]
        return {peer["peer"][:8]: f"{peer['status']}:{peer['cause']}" for peer in peers if peer["status"] != "healthy"}

    def read_metrics(self, prefix: str) -> dict[str, float]:
        lines = lab.HTTP.open(f"http://{self.host}:{HTTP_PORT}/metrics", None, 3).read().decode().splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith(prefix)}


def create_members(first_index: int, count: int) -> list[Member]:
    return [Member(index) for index in range(first_index, first_index + count)]


def format_roles(peers: Iterable, monitors: Iterable = (), entries: Iterable = ()) -> list[str]:
    """Returns the flags for `network-file` and `peer-list sign`. An element is a Member or an address."""
    groups = (("--peer", peers), ("--monitor", monitors), ("--entry", entries))
    return [part for flag, members in groups for member in members for part in (flag, getattr(member, "address", member))]


def write_network(peers: Iterable, monitors: Iterable = (), entries: Iterable = (), path: str = "network.toml",
                  arguments: Iterable[str] = ()) -> str:
    lab.run_command("network-file", "--network", "history/network.toml", "--output", path, *format_roles(peers, monitors, entries), *arguments)
    return path


def wait_for_network(nodes: Iterable[Member], monitors: Iterable[Member] = (), timeout_seconds: float = 90) -> None:
    nodes, monitors = list(nodes), list(monitors)
    assert lab.wait_until(lambda: all(node.is_ready() for node in nodes) and all(monitor.is_attesting() for monitor in monitors),
                          timeout_seconds), f"the nodes were not ready, or the monitors did not attest, within {timeout_seconds} s"


def run_syncs(count: int, *arguments: object, network_file: str = "network.toml", parallelism: int = 8) -> list[dict]:
    with concurrent.futures.ThreadPoolExecutor(parallelism) as pool:
        return list(pool.map(lambda _: lab.run_client(network_file, *arguments), range(count)))


def count_outcomes(results: Iterable[dict]) -> dict[str, int]:
    outcomes = [result["reason"] or result["status"] for result in results]
    return {outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))}


def set_drop_rules(*matches: str) -> None:
    """Replaces the nftables rules. Each of `matches` selects incoming packets to drop."""
    rules = "".join(f"add rule inet faults input {match} drop\n" for match in matches)
    script = "add table inet faults\nflush table inet faults\nadd chain inet faults input { type filter hook input priority 0; }\n"
    subprocess.run(["nft", "-f", "-"], input=script + rules, text=True, check=True)


def build_partition_rules(first: Iterable[Member], second: Iterable[Member]) -> list[str]:
    sides = ["{" + ",".join(member.host for member in side) + "}" for side in (first, second)]
    return [f"ip saddr {source} ip daddr {target}" for source, target in (sides, sides[::-1])]


def encode_claim(network: Network, height: int, work: int, parent_timestamp: int, get_short_hash: Callable[[int], bytes],
                 list_version: int = 0, is_ready: bool = True) -> bytes:
    """Returns the Claim and Details of an invented tip with a solved header. `get_short_hash` gives the ancestor at a height."""
    interlink_root, nonce = os.urandom(32), 0
    while not network.is_puzzle_solved(header := Header(height, parent_timestamp + 1, parent_timestamp, work, nonce),
                                       header.compute_hash(interlink_root)):
        nonce += 1
    step = max(network.k // 3, 1)
    heights = [height // step * step - min(index * step, network.k) for index in (1, 2)] + [height - index for index in (1, 2, 3)]
    fields = b"".join(map(encode_varint, (height, header.timestamp, parent_timestamp, work, nonce)))
    return fields + interlink_root + bytes([is_ready]) + b"".join(get_short_hash(max(own, 0)) for own in heights) + encode_varint(list_version)


class ClaimingPeer:
    """Answers each request for a claim with `get_claim(source_ip)`, by UDP and TCP, and no other request."""

    def __init__(self, member: Member, network: Network, get_claim: Callable[[str], bytes]) -> None:
        self.member, self.network, self.get_claim = member, network, get_claim
        self.private_key = Path(member.key_file).read_text().strip()
        self.signing_key = SigningKey(hashlib.sha256(b"superblock signing key" + bytes.fromhex(self.private_key)).digest())
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((member.host, PORT))
        lab.start_thread(self.answer_datagrams)
        lab.start_tcp_server(member.host, PORT, self.answer_connection)

    def sign_claim(self, nonce: bytes, source_ip: str) -> bytes:
        claim = self.get_claim(source_ip)
        prefix = b"superblock claim\0\1" + self.network.genesis_hash + bytes.fromhex(self.member.key[:64])
        return claim + self.signing_key.sign(prefix + compute_hash(0x10, nonce)[:20] + claim).signature + b"\0\0"

    def answer_datagrams(self) -> None:
        while True:
            datagram, source = self.socket.recvfrom(2048)
            is_hello = datagram[25:27] == b"\0\2"
            if datagram[0] == 0x11 and not is_hello:
                self.socket.sendto(b"\x91" + datagram[1:9] + self.sign_claim(datagram[9:25], source[0]) + bytes(8) + b"\0", source)

    def answer_connection(self, connection: socket.socket) -> None:
        with contextlib.suppress(Exception):
            channel = ServerChannel(connection, self.private_key, self.network.genesis_hash.hex())
            if channel.first_request[:5] == b"\x09\0\1\x11\x12":
                channel.finish_handshake(b"\x0d" + self.sign_claim(channel.first_request[5:21], connection.getpeername()[0]) + b"\0")
            if channel.first_request != b"\x08":
                while connection.recv(4096):
                    pass


def publish_list(node: Member, peers: Iterable, monitors: Iterable = (), entries: Iterable = ()) -> int:
    """Signs `peers.toml` with `publisher.key`, reloads `node`, which must have `--peer-list peers.toml`, and returns the version."""
    lab.run_command("peer-list", "sign", "--network", "network.toml", "--key-file", "publisher.key", "--output", "peers.toml",
                    *format_roles(peers, monitors, entries))
    if node.process:
        node.process.send_signal(signal.SIGHUP)
    return tomllib.loads(Path("peers.toml").read_text())["version"]


def wait_for_list(nodes: Iterable[Member], version: int) -> None:
    nodes = list(nodes)
    assert lab.wait_until(lambda: all(node.request_json("/v1/status")["peer_list_version"] == version for node in nodes), 60), \
        f"not all nodes have the list with version {version}"


WEB_SCRIPT = """
import fs from "node:fs";
const [networkFile, stateFile, timeoutMs] = process.argv.slice(1);
const { WalletClient } = await import("superblock");
const storage = {
  name: stateFile,
  load: async () => (fs.existsSync(stateFile) ? new Uint8Array(fs.readFileSync(stateFile)) : undefined),
  compareAndSwap: async (_, bytes) => (fs.writeFileSync(stateFile, bytes), true),
  backUpCorruption: async () => {},
};
const client = await WalletClient.open(fs.readFileSync(networkFile, "utf8"), { storage });
const result = await client.sync({ timeoutMs: Number(timeoutMs) });
console.log(JSON.stringify(result, (_, value) => (typeof value === "bigint" ? value.toString() : value)));
process.exit(0);
"""


def install_web_package() -> None:
    """Copies WEB_PACKAGE, and its dependency `ws` from NODE_PATH or from `target/web/node_modules` of the source tree."""
    shutil.copytree(os.environ["WEB_PACKAGE"], "node_modules/superblock")
    roots = [os.environ.get("SUPERBLOCK_SOURCE", "."), *(Path(path).parent for path in os.environ["PYTHONPATH"].split(":"))]
    directories = [f"{os.environ['WEB_PACKAGE']}/node_modules", *os.environ.get("NODE_PATH", "").split(":"),
                   *(f"{root}/target/web/node_modules" for root in roots)]
    source = next((f"{directory}/ws" for directory in directories if os.path.isdir(f"{directory}/ws")), None)
    assert source, "the npm package `ws` is not installed: set NODE_PATH"
    shutil.copytree(source, "node_modules/ws")


def run_web_sync(network_file: str, state_file: str, timeout_seconds: int = 45) -> dict:
    """Runs one sync of the npm package, after `install_web_package`."""
    arguments = [network_file, state_file, str(1000 * timeout_seconds)]
    result = subprocess.run(["node", "--input-type=module", "-e", WEB_SCRIPT, *arguments], capture_output=True, text=True)
    return json.loads(result.stdout) if result.stdout else {"status": "crashed", "reason": result.stderr[-400:]}

"""Unchanged nodes and wallets, each in its own network namespace, behind one router with IPv4 and IPv6."""
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import lab

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
INDEXES = itertools.count(1)
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


def run_shell(script: str, prefix: list[str] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


run_shell("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0")
run_nft("""table inet faults {
    set offline { type ifname; }
    set no_udp { type ifname; }
    set no_tcp { type ifname; }
    set no_ipv6 { type ifname; }
    set lossy { type ifname; }
    set pairs { type ifname . ifname; }
    chain forward {
        type filter hook forward priority 0;
        iifname @offline drop
        oifname @offline drop
        iifname . oifname @pairs drop
        iifname @no_udp meta l4proto udp drop
        oifname @no_udp meta l4proto udp drop
        iifname @no_tcp meta l4proto tcp drop
        oifname @no_tcp meta l4proto tcp drop
        iifname @no_ipv6 meta nfproto ipv6 drop
        oifname @no_ipv6 meta nfproto ipv6 drop
        iifname @lossy numgen random mod 100 < 15 drop
        oifname @lossy numgen random mod 100 < 15 drop
    }
}""")


class Host:
    """`families` is "4", "6" or "46"."""

    def __init__(self, families: str = "46") -> None:
        self.index = index = next(INDEXES)
        self.families, self.interface, self.ipv4, self.ipv6 = families, f"host{index}", f"10.{index}.0.2", f"2001:db8:{index}::2"
        self.holder = lab.start_process("unshare", "-n", "sleep", "100000")
        assert lab.wait_until(lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self.prefix = ["nsenter", "-t", str(self.holder.pid), "-n"]
        run_shell(f"ip link add {self.interface} type veth peer name eth0 netns {self.holder.pid}; ip addr add 10.{index}.0.1/24 dev {self.interface}; "
                  f"ip addr add 2001:db8:{index}::1/64 dev {self.interface} nodad; ip link set {self.interface} up")
        script = "sysctl -qw net.ipv6.conf.eth0.accept_dad=0; ip link set lo up; ip link set eth0 up; "
        script += f"ip addr add {self.ipv4}/24 dev eth0; ip route add default via 10.{index}.0.1; " * ("4" in families)
        script += f"ip addr add {self.ipv6}/64 dev eth0 nodad; ip -6 route add default via 2001:db8:{index}::1; " * ("6" in families)
        run_shell(script, self.prefix)
        self.hosts = [self.ipv4] * ("4" in families) + [f"[{self.ipv6}]"] * ("6" in families)

    def set_fault(self, name: str, is_active: bool) -> None:
        run_nft(f'{"add" if is_active else "delete"} element inet faults {name} {{ "{self.interface}" }}')

    def run_client(self, command: str, *arguments: object, network_file: str = "network.toml", executable: str = lab.EXECUTABLE) -> dict:
        result = subprocess.run([*self.prefix, executable, command, "--json", "--network", network_file, *map(str, arguments)], capture_output=True, text=True)
        return json.loads(result.stdout) if result.stdout.strip() else {"error": result.stderr[-400:], "exit_status": result.returncode}


def set_partition(first: list[Host] = (), second: list[Host] = ()) -> None:
    pairs = [f'"{a.interface}" . "{b.interface}", "{b.interface}" . "{a.interface}"' for a in first for b in second]
    run_nft("flush set inet faults pairs\n" + (f"add element inet faults pairs {{ {', '.join(pairs)} }}" if pairs else ""))


class Node(Host):
    def __init__(self, families: str = "4", *arguments: object, replica_of: "Node | None" = None) -> None:
        super().__init__(families)
        self.key_file, self.data_directory = replica_of.key_file if replica_of else f"{self.index}.key", f"data-{self.index}"
        self.key = lab.run_command("key", "show" if replica_of else "generate", self.key_file).split()[-1]
        self.addresses, self.arguments, self.process = [f"{self.key}@{host}:7400" for host in self.hosts], list(arguments), None
        self.has_fake_clock, self.network_file, self.executable = False, "network.toml", lab.EXECUTABLE
        shutil.copytree("history", self.data_directory)
        self.set_clock_offset(0)

    def set_clock_offset(self, seconds: int) -> None:
        Path(f"{self.index}.clock.new").write_text(f"{seconds:+d}\n")
        os.rename(f"{self.index}.clock.new", f"{self.index}.clock")

    def start_node(self) -> None:
        listen = "[::]" if "6" in self.families else "0.0.0.0"
        clock = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_CACHE_DURATION=1", "NO_FAKE_STAT=1",
                 f"FAKETIME_TIMESTAMP_FILE={os.path.abspath(f'{self.index}.clock')}"] * self.has_fake_clock
        self.process = lab.start_process(*self.prefix, *clock, self.executable, "node", "--json", "--network", self.network_file, "--key-file", self.key_file,
                                         "--data-directory", self.data_directory, "--event-log", f"{self.index}.events", "--listen", f"{listen}:7400",
                                         "--http", f"{self.hosts[0]}:7401", *self.arguments, stderr=open(f"{self.index}.log", "a"))

    def stop_node(self, signal_number: int = signal.SIGKILL) -> int:
        self.process.send_signal(signal_number)
        return self.process.wait()

    def request_path(self, path: str, body: bytes | None = None, timeout_seconds: float = 3) -> bytes:
        return lab.HTTP.open(f"http://{self.hosts[0]}:7401{path}", body, timeout_seconds).read()

    def request_json(self, path: str, body: bytes | None = None) -> dict:
        return json.loads(self.request_path(path, body))

    def get_status(self) -> dict:
        return self.request_json("/v1/status")

    def list_marks(self) -> dict[str, str]:
        return {peer["peer"][:8]: f"{peer['status']}:{peer['cause']}" for peer in self.request_json("/v1/peers")["peers"] if peer["status"] != "healthy"}


def format_roles(peers: list[Node], monitors: list[Node] = (), entries: list[Node] = ()) -> list[str]:
    groups = (("--peer", peers), ("--monitor", monitors), ("--entry", entries))
    return [part for flag, nodes in groups for node in nodes for address in getattr(node, "addresses", [node]) for part in (flag, address)]


def write_network(peers: list[Node], monitors: list[Node] = (), entries: list[Node] = (), *arguments: object, path: str = "network.toml") -> None:
    lab.run_command("network-file", "--network", "history/network.toml", "--output", path, *format_roles(peers, monitors, entries), *arguments)


def wait_for_network(nodes: list[Node], monitors: list[Node] = (), timeout_seconds: float = 90) -> bool:
    return lab.wait_until(lambda: time.sleep(0.3) or (all(node.get_status()["ready"] for node in nodes)
                                                      and all(node.request_json("/v1/peers")["ready"] for node in monitors)), timeout_seconds)

"""The `superblock` command behind a firewall that passes only TLS on port 443, to an entry behind nginx."""

import json
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from .network import Network, run_command, wait_until
from .tunnel import DEFAULT_ADDRESS

SITE_PATH = Path(__file__).parents[3] / "deploy/nginx.conf"
PHONE_ADDRESS = socket.inet_ntoa(DEFAULT_ADDRESS)
PROXY_ADDRESS = ("127.0.0.1", 1080)
# By name, the hook and the verdict. The `input` hook follows the tunnel, so it stands for a router.
FIREWALLS = {
    "a router drops": ("input", "drop"),
    "a router rejects": ("input", "reject"),
    "the phone denies": ("output", "drop"),
}


class SocksHandler(socketserver.StreamRequestHandler):
    """A SOCKS5 proxy for IPv4 addresses, which is behind the firewall too."""

    rbufsize = 0

    def handle(self) -> None:
        with suppress(OSError, IndexError):
            self.rfile.read(self.rfile.read(2)[1])
            self.wfile.write(b"\5\0")
            request = self.rfile.read(10)
            try:
                target = socket.create_connection((socket.inet_ntoa(request[4:8]), int.from_bytes(request[8:])))
            except OSError:
                self.wfile.write(b"\5\5\0\1" + bytes(6))
                return
            self.wfile.write(b"\5\0\0\1" + bytes(6))
            threading.Thread(target=copy_bytes, args=(target, self.connection), daemon=True).start()
            copy_bytes(self.connection, target)


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_nginx(network: Network) -> None:
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=entry.example"
    run_command(*command.split(), "-keyout", "entry.example.key", "-out", "entry.example.crt")
    site = SITE_PATH.read_text().replace("/etc/ssl/", "")
    paths = " ".join(f"{name}_temp_path {name};" for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    settings = "daemon off; master_process off; pid nginx.pid; events {}"
    Path("nginx.conf").write_text(f"{settings} http {{ {paths}\n{site} }}")
    network.start_process("nginx", "/usr/sbin/nginx", "-e", "stderr", "-c", "nginx.conf", "-p", Path.cwd())
    wait_until(lambda: socket.create_connection(("127.0.0.1", 443)).detach(), "nginx")


def set_firewall(hook: str, verdict: str) -> None:
    rules = f"""table ip firewall; delete table ip firewall
        table ip firewall {{ chain filter {{
            type filter hook {hook} priority 0;
            ip saddr {PHONE_ADDRESS} ip daddr 10.1.0.0/16 tcp dport 443 accept;
            ip saddr {PHONE_ADDRESS} ip daddr 10.1.0.0/16 {verdict};
        }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_calls(network: Network, name: str, arguments: list[str]) -> int:
    """Prints the times of one new wallet's calls, and returns the number of those that failed."""

    def run_call(*words: str) -> dict[str, Any]:
        command = [str(network.options.wallet), *words, "--json", "--network=network.toml", f"--state={name}.state"]
        return dict(json.loads(subprocess.run([*command, *arguments], capture_output=True).stdout))

    syncs = [run_call("sync")]
    for _ in range(3):
        time.sleep(1)
        syncs.append(run_call("sync"))
    Path("payment.bin").write_text(name)
    send = run_call("send", "--file=payment.bin")
    wait_until(lambda: run_call("confirm", f"--transaction={send['id']}")["status"] == "confirmed", "a block", 60)
    confirmation = run_call("confirm", f"--transaction={send['id']}")
    sync_times = ", ".join(f"{sync['elapsed_ms']:.0f}" for sync in syncs)
    print(
        f"{name}: syncs {sync_times} ms; send {send['elapsed_ms']:.0f} ms; "
        f"confirm {confirmation['sync']['elapsed_ms']:.0f} ms"
    )
    expected = {"status": "verified", "carrier": "websocket", "is_attested": bool(network.monitors)}
    failures = [sync for sync in syncs if not expected.items() <= sync.items()]
    failures += [send] * (send["accepted_peer_count"] != 1)
    for failure in failures:
        print(f"unexpected result: {json.dumps(failure)}")
    return len(failures)


def check_firewalls(network: Network) -> int:
    start_nginx(network)
    proxy = socketserver.ThreadingTCPServer(PROXY_ADDRESS, SocksHandler)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    failure_count = 0
    for name, (hook, verdict) in FIREWALLS.items():
        set_firewall(hook, verdict)
        failure_count += run_calls(network, name, [])
        if hook == "input":
            failure_count += run_calls(network, f"{name}, SOCKS", ["--socks5-proxy={}:{}".format(*PROXY_ADDRESS)])
    return failure_count

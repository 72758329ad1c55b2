"""Behind deploy/nginx.conf, a machine of an entry with `drain` keeps its wallets, and each of their syncs refuses.

Steps: 8 peers, 3 monitors, and an entry with a wss:// address and 3 machines behind the shipped nginx.conf. The wallets can reach only
port 443. The operator sets `drain` on the machine that serves their address, and reloads, as "Upgrade" in docs/operations.md says. The other
two machines stay ready. Three new wallets sync with the default timeout.

Expected (`node --help`: "wallets and load balancers turn to other nodes"): they verify a tip.
Control: with WITHOUT_TRIGGER=1 the machine is stopped instead of drained.
It needs `nginx` and `openssl`. SUPERBLOCK_SOURCE names the project's root.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from operator_lab import *

WALLET_GID, WALLET_COUNT = 10005, 3


def start_proxy(ports: list[int]) -> None:
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -subj /CN=entry.example".split(), capture_output=True, check=True)
    site = Path(os.environ["SUPERBLOCK_SOURCE"], "deploy/nginx.conf").read_text().replace("/etc/ssl/entry.example", f"{DIRECTORY}/tls")
    site = re.sub(r"server 127\.0\.0\.1:7402([^;]*);", lambda match: "".join(f"server 127.0.0.1:{port}{match[1]};" for port in ports), site)
    paths = "".join(f"{name}_temp_path {DIRECTORY}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path("nginx.conf").write_text(f"daemon off; master_process off; pid {DIRECTORY}/nginx.pid; events {{}} http {{ access_log off; {paths}\n{site} }}")
    start_process("nginx", "-e", f"{DIRECTORY}/nginx.log", "-c", f"{DIRECTORY}/nginx.conf")


def run_sync(_: object = None) -> dict:
    wrapper = ["setpriv", f"--regid={WALLET_GID}", "--clear-groups"]
    return json.loads(try_command("sync", "--json", "--network", "network.toml", wrapper=wrapper).stdout)


def count_clients(node: ConfiguredNode) -> float:
    return float(re.search(r"^superblock_clients_total (.*)", node.request_bytes("/metrics")[1].decode(), re.M)[1])


generate_history(block_count=5000)
peers, monitors = [ConfiguredNode(index) for index in range(8)], [ConfiguredNode(index) for index in range(10, 13)]
run_command("key", "generate", "entry.key")
machines = [ConfiguredNode(index, key_file="entry.key", public_http=f"127.0.0.1:{9400 + index}", trusted_proxies=["127.0.0.1/32"])
            for index in range(20, 23)]
run_command("network-file", "--network", "history/network.toml", "--output", "network.toml", *repeat_flag("--peer", [node.peer for node in peers]),
            *repeat_flag("--monitor", [node.peer for node in monitors]), "--entry", f"{machines[0].key}@wss://127.0.0.1/superblock")
nodes = peers + monitors + machines
for node in nodes:
    node.copy_history()
    node.install_file("network.toml")
    node.spawn_process()
start_proxy([9400 + node.index for node in machines])
rules = f"meta skgid {WALLET_GID} meta l4proto udp drop; meta skgid {WALLET_GID} tcp dport != 443 drop;"
subprocess.run(["nft", "-f", "-"], input=f"table inet firewall {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n", text=True, check=True)
assert wait_until(lambda: all(node.is_ready() for node in nodes) and all(node.request_json("/v1/peers")["ready"] for node in monitors))
assert all(run_sync()["status"] == "verified" for _ in range(WALLET_COUNT)), "a sync refused before the drain"

used_machine = max(machines, key=count_clients)
if HAS_TRIGGER:
    used_machine.reload_config(drain=True)
    assert wait_until(lambda: used_machine.get_status()["reason"] == "draining")
else:
    used_machine.stop_process()
with ThreadPoolExecutor(WALLET_COUNT) as executor:
    results = list(executor.map(run_sync, range(WALLET_COUNT)))
ready_count = sum(node.is_ready() for node in machines if node is not used_machine)
report_result(all(result["status"] == "verified" for result in results),
              f"with {ready_count} other ready machines: " + "; ".join(describe_sync(result) for result in results))

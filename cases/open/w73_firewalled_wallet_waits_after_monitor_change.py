"""A native wallet that can reach only a WebSocket entry opens after most monitors and some peers were retired.

Steps: start 12 peers, 3 monitors and an entry. Publish a list that replaces 2 monitors and removes 4 peers, wait until
every node has it, and stop the removed nodes. A new wallet with the first network file syncs behind a firewall that
permits only the entry's WebSocket port. Every listed node is healthy.
Expected: the sync is verified within 10 s. docs/operations.md says that "a new install's first sync takes up to 7 s".
Actual in 0.5.0: it takes about 37 s with the default timeout of 45 s, although the entry announces the new list's version at once.
Controls: the same sync takes under 5 s before the change, and under 10 s after it without the firewall.
"""
import signal

from lab import *

HOST, ENTRY_INDEX, WEBSOCKET_PORT = "10.8.0.1", 17, 9400


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, capture_output=True)


wallet_namespace = start_process("unshare", "-n", "sleep", "600")
assert wait_until(lambda: os.readlink(f"/proc/{wallet_namespace.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
enter_namespace = f"nsenter -t {wallet_namespace.pid} -n"
run_shell(f"ip link add server0 type veth peer name wallet0 netns {wallet_namespace.pid}; ip addr add {HOST}/24 dev server0; ip link set server0 up")
run_shell(f"{enter_namespace} sh -c 'ip link set lo up; ip addr add 10.8.0.2/24 dev wallet0; ip link set wallet0 up'")
run_shell("nft 'add table ip firewall; add chain ip firewall input { type filter hook input priority 0; }; "
          f"add rule ip firewall input iifname server0 tcp dport {WEBSOCKET_PORT} accept; add rule ip firewall input iifname server0 drop'")

generate_history()
keys = [run_command("key", "generate", f"{index}.key").split()[-1] for index in range(18)]
addresses = [f"{key}@{HOST}:{7400 + index}" for index, key in enumerate(keys)]
roles = [part for index in range(15) for part in ("--peer" if index < 12 else "--monitor", addresses[index])]
run_command("network-file", "--network", "history/network.toml", "--output", "history/network.toml", *roles,
            "--entry", f"{keys[ENTRY_INDEX]}@ws://{HOST}:{WEBSOCKET_PORT}", "--publisher", run_command("key", "generate", "publisher.key"))
Path("0.toml").write_text("")
arguments = {0: ("--config", "0.toml"), ENTRY_INDEX: ("--public-http", f"{HOST}:{WEBSOCKET_PORT}")}
nodes = [Node(index, *arguments.get(index, ())) for index in range(18)]


def sync_new_wallet() -> dict:
    command = [*enter_namespace.split(), EXECUTABLE, "sync", "--json", "--network", "history/network.toml"]
    return json.loads(subprocess.run(command, capture_output=True, text=True).stdout)


assert wait_until(lambda: sync_new_wallet()["is_attested"], 90), "control: no sync is attested before the change"
earlier_result = sync_new_wallet()
assert earlier_result["status"] == "verified" and earlier_result["elapsed_ms"] < 5000, f"control: {describe_sync(earlier_result)}"

removed_indexes = [8, 9, 10, 11, 12, 13]
run_command("peer-list", "sign", "--network", "history/network.toml", "--key-file", "publisher.key", "--output", "peers.toml",
            "--monitor", addresses[15], "--monitor", addresses[16], "--remove", *(keys[index] for index in removed_indexes))
Path("0.toml").write_text('peer_list = "peers.toml"\n')
nodes[0].process.send_signal(signal.SIGHUP)
assert wait_until(lambda: all(node.get_status()["peer_list_version"] for node in nodes), 90), "control: a node lacks the new list"
for index in removed_indexes:
    nodes[index].process.kill()
time.sleep(15)

firewalled_result = sync_new_wallet()
run_shell("nft delete table ip firewall")
direct_result = sync_new_wallet()
assert direct_result["status"] == "verified" and direct_result["elapsed_ms"] < 10_000, f"control: {describe_sync(direct_result)}"
report_result(firewalled_result["status"] == "verified" and firewalled_result["elapsed_ms"] < 10_000,
              f"only the WebSocket is reachable: {describe_sync(firewalled_result)}; without the firewall: {describe_sync(direct_result)}")

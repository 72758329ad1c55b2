"""After one call behind a firewall, every send goes only to the WebSocket entry, although all peers are reachable.

Steps: 8 peers and 3 monitors are 100 ms from the wallet, from each other and from the entry. The entry is 20 ms from the wallet. The wallet
syncs once while only the entry is reachable. The firewall is then removed, and the wallet sends five transactions.

Control: the same sends with a state that has never met the firewall.

Expected: at least 5 peers accept each send.
"""
import core_lab
from lab import *

generate_history()
keys = [run_command("key", "generate", f"{index}.key").split()[-1] for index in range(12)]
for path, offset in (("wallet.toml", 10), ("nodes.toml", 110)):
    addresses = [f"{key}@10.9.0.{offset + index}:{7400 + index}" for index, key in enumerate(keys)]
    core_lab.write_network(addresses[:8], addresses[8:11], [f"{keys[11]}@ws://10.9.0.{offset + 11}:7500"], path)
has_firewall = False


def get_delay(packet: Packet) -> float | None:
    if packet.node_index == 11:
        return 0.01
    return None if has_firewall and packet.node_index < 100 else 0.05


def count_acceptances(state_file: str) -> int:
    Path("payment").write_bytes(os.urandom(100))
    return run_client("wallet.toml", "--state", state_file, "--file", "payment", command="send")["accepted_peer_count"]


Link(get_delay)
for index in range(12):
    shutil.copytree("history", f"data-{index}")
    start_process(EXECUTABLE, "node", "--network", "nodes.toml", "--data-directory", f"data-{index}", "--key-file", f"{index}.key",
                  "--listen", f"0.0.0.0:{7400 + index}", "--http", f"127.0.0.1:{8400 + index}", *["--public-http", "0.0.0.0:7500"] * (index == 11))
assert wait_until(lambda: all(json.load(HTTP.open(f"http://127.0.0.1:{8400 + index}/v1/peers"))["ready"] for index in range(8, 11)), 90)
assert run_client("wallet.toml", "--state", "control.state")["status"] == "verified"
has_firewall = True
assert run_client("wallet.toml", "--state", "wallet.state")["carrier"] == "websocket"
has_firewall = False
counts = {name: [count_acceptances(f"{name}.state") for _ in range(5)] for name in ("wallet", "control")}
report_result(min(counts["wallet"] + counts["control"]) >= 5, f"accepted_peer_count: {counts}")

"""A wallet that reaches only a WebSocket entry never fetches a list that replaces all its peers and its monitor.

Steps: the wallets' network files have 24 peers and a monitor, which have been retired, and an entry with a `ws://` address. The published
list has 8 other peers, another monitor and the same entry, which all run. A native wallet, whose firewall permits only the WebSocket and
whose file has `minimum_list_version`, syncs twice with the default timeout. So does an npm wallet with a first release's file, which has no minimum.

Control: at the same time, both kinds sync with files in which one of the 24 retired peers is replaced by a listed one.

Expected: each wallet verifies by its second sync. The entry names the new version in its hello, and has the list.
"""
import concurrent.futures

import core_lab
import lab

lab.generate_history()
core_lab.install_web_package()
retired_peers, peers = core_lab.create_members(101, 24), core_lab.create_members(1, 8)
retired_monitor, monitor, entry = core_lab.create_members(31, 3)
entry_addresses = [f"{entry.key}@ws://{entry.host}:7402"]
publisher_flags = ["--publisher", lab.run_command("key", "generate", "publisher.key").split()[-1]]
core_lab.write_network(peers, [monitor], entry_addresses, "network.toml", publisher_flags)
for phase, shipped_peers in (("control", [peers[0], *retired_peers[1:]]), ("trigger", retired_peers)):
    core_lab.write_network(shipped_peers, [retired_monitor], entry_addresses, f"npm-{phase}.toml", publisher_flags)
    core_lab.publish_list(entry, shipped_peers, [retired_monitor], entry_addresses)
    lab.run_command("network-file", "--network", f"npm-{phase}.toml", "--peer-list", "peers.toml", "--output", f"native-{phase}.toml")
version = core_lab.publish_list(entry, peers, [monitor], entry_addresses)
for node in [*peers, monitor]:
    node.start_node()
entry.start_node("--public-http", f"{entry.host}:7402", "--peer-list", "peers.toml")
core_lab.wait_for_list([*peers, monitor, entry], version)
core_lab.wait_for_network([*peers, entry], [monitor])
core_lab.set_drop_rules(f"ip saddr 127.0.0.1 th dport {core_lab.PORT}")


def list_outcomes(name: str) -> list[str]:
    """Returns the outcomes of up to two syncs of the wallet `name`, until one verifies."""
    network_file, state_file, outcomes = f"{name}.toml", f"{name}.state", []
    while len(outcomes) < 2 and "verified" not in outcomes:
        result = lab.run_client(network_file, "--state", state_file) if name.startswith("native") else core_lab.run_web_sync(network_file, state_file)
        outcomes.append(result.get("reason") or result["status"])
    return outcomes


names = [f"{kind}-{phase}" for phase in ("trigger", "control") for kind in ("native", "npm")]
with concurrent.futures.ThreadPoolExecutor() as pool:
    outcomes_by_name = dict(zip(names, pool.map(list_outcomes, names)))
lab.report_result(all("verified" in outcomes for outcomes in outcomes_by_name.values()), str(outcomes_by_name))

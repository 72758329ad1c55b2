"""A 0.5.0 wallet gets no list from 0.4.0 peers once the list has a WebSocket entry.

The changelog requires peers of 0.5 only for monitors. Steps: 8 peers run 0.4.0 (RELEASE_0_4). A 0.5.0 entry publishes a list that names its
`ws://` address, and all nodes adopt it. A wallet of each release syncs eight times. All peers are then upgraded, and the new wallet syncs again.

Controls: the 0.4.0 wallet; a new 0.5.0 wallet after the upgrade; and, first, a list without the entry.

Expected: each wallet's last sync draws from the published list.
"""
import signal

import core_lab
from lab import *

OLD_EXECUTABLE = os.environ["RELEASE_0_4"]
generate_history(block_count=5000)
peers, entry = core_lab.create_members(1, 8), core_lab.Member(41)
core_lab.write_network(peers, arguments=["--publisher", run_command("key", "generate", "publisher.key").split()[-1]])
for peer in peers:
    peer.executable = OLD_EXECUTABLE
    peer.start_node()


def has_list(executable: str, state_file: str, version: int) -> bool:
    command = [executable, "sync", "--json", "--network", "network.toml", "--state", state_file]
    results = [json.loads(subprocess.run(command, capture_output=True).stdout) for _ in range(8)]
    assert results[-1]["status"] == "verified", results[-1]
    return results[-1]["list_version"] == version


version = core_lab.publish_list(entry, peers)
entry.start_node("--public-http", f"{entry.host}:7402", "--peer-list", "peers.toml")
core_lab.wait_for_network([*peers, entry])
core_lab.wait_for_list(peers, version)
results = {"0.5.0, list without the entry": has_list(EXECUTABLE, "new.state", version)}
version = core_lab.publish_list(entry, peers, [], [f"{entry.key}@ws://{entry.host}:7402"])
core_lab.wait_for_list(peers, version)
results["0.4.0"] = has_list(OLD_EXECUTABLE, "old.state", version)
results["0.5.0"] = has_list(EXECUTABLE, "new.state", version)
for peer in peers:
    peer.stop_node(signal.SIGTERM)
    peer.executable = EXECUTABLE
    peer.start_node()
    core_lab.wait_for_network([peer])
assert wait_until(lambda: all("[roles]" in Path(peer.data_directory, "peer-list.toml").read_text() for peer in peers), 60)
results["0.5.0 after the upgrade"] = has_list(EXECUTABLE, "new.state", version)
results["a new 0.5.0 wallet after the upgrade"] = has_list(EXECUTABLE, "fresh.state", version)
report_result(all(results.values()), f"has the list: {results}")

"""A follower of the npm package polls the only WebSocket entry every second. Two of three monitors and one peer are paused for 12 s, so one of its syncs
is undecided, although the entry has announced a true new tip. Then all nodes run again, and a block follows about every 2 s.

The follower blames the entry for that sync, and polls nobody for 10 minutes: it reports a tip only once a minute. The control in the same run is a
follower that starts after the pause.

Expected: in the 70 s after its first verified sync, the follower has at least half as many updates as the control.
"""
from wallet_lab import *

FOLLOWER = """
import { readFileSync } from "node:fs";
import { WalletClient } from "superblock";

const client = await WalletClient.open(readFileSync(process.argv[2], "utf8"));
for await (const update of client.follow({ intervalMs: 1000, timeoutMs: 5000 })) console.log(update.reason ?? update.status);
"""


def start_follower() -> list[str]:
    updates, process = [], start_node_script(FOLLOWER, devnet.network_file)
    start_thread(lambda: [updates.append(line.strip()) for line in process.stdout])
    return updates


devnet = Devnet("--nodes", 8, "--monitors", 3, "--entries", 1, "--websocket", "--mining-interval", "2s")
followers = [start_follower() for _ in range(3)]
assert wait_until(lambda: all(len(updates) >= 3 for updates in followers)), "a follower has fewer than 3 updates before the pause"
paused_nodes = [*devnet.list_nodes("monitor")[:2], devnet.list_nodes()[-1]]
for node in paused_nodes:
    os.kill(node["pid"], signal.SIGSTOP)
time.sleep(12)
wait_until(lambda: all(set(updates) != {"verified"} for updates in followers), 20)
for node in paused_nodes:
    os.kill(node["pid"], signal.SIGCONT)
assert wait_until(lambda: all(updates[-1] == "verified" for updates in followers), 80), "a follower has not recovered"
print(f"updates so far: {followers}")
start_counts, control_updates = [len(updates) for updates in followers], start_follower()
time.sleep(70)
counts = [len(updates) - start_count for updates, start_count in zip(followers, start_counts)]
assert len(control_updates) >= 10, f"the control has only {len(control_updates)} updates"
report_result(2 * min(counts) >= len(control_updates), f"in 70 s, the followers that had one refusal got {counts} updates, and the control {len(control_updates)}")

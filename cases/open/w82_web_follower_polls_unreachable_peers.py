"""A follower of the npm package starts with a new state, as in every Node process without `storage`, while the entries are unreachable.
The outage ends after the follower's second undecided sync.

No entry has answered this state, so the follower polls the listed peers, which the package can never reach. It notices the end of the outage only
at its next sync, whose delay doubles from 1 to 15 minutes. The control in the same run is a follower that has synced once before the outage.

Expected: with an interval of 1 s, each follower reports a verified tip within 70 s of the end of the outage.
"""
from wallet_lab import *

FOLLOWER = """
import { readFileSync } from "node:fs";
import { WalletClient } from "superblock";

const client = await WalletClient.open(readFileSync(process.argv[2], "utf8"));
for await (const update of client.follow({ intervalMs: 1000 })) console.log(update.status);
"""


def start_follower() -> list[tuple[float, str]]:
    """Returns a list that receives the time and the status of each update."""
    updates, process = [], start_node_script(FOLLOWER, devnet.network_file)
    start_thread(lambda: [updates.append((time.monotonic(), line.strip())) for line in process.stdout])
    return updates


def find_recovery_seconds(updates: list[tuple[float, str]]) -> float | None:
    return next((round(update_time - end_time, 1) for update_time, status in updates if update_time > end_time and status == "verified"), None)


devnet = Devnet("--nodes", 8, "--monitors", 3, "--entries", 2, "--websocket", "--mining-interval", "2s")
control_updates = start_follower()
assert wait_until(lambda: control_updates), "the control has no first update"
set_blocked_ports(devnet.list_entry_ports(), "reject with tcp reset")
new_followers = [start_follower() for _ in range(3)]
assert wait_until(lambda: all(len(updates) >= 2 for updates in new_followers), 120), "a follower has reported fewer than 2 undecided syncs"
set_blocked_ports([])
end_time = time.monotonic()
wait_until(lambda: all(find_recovery_seconds(updates) is not None for updates in [control_updates, *new_followers]), 70)
control_seconds, *seconds = map(find_recovery_seconds, [control_updates, *new_followers])
print(f"seconds until a verified tip: control {control_seconds}, new followers {seconds}")
assert control_seconds is not None, "the control has not recovered"
report_result(None not in seconds, f"{seconds.count(None)} of {len(seconds)} followers had no tip 70 s after the outage; the control needed {control_seconds} s")

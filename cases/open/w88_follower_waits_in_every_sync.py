"""After W68's fix, one peer without TCP delays every sync of a follower that awaits a payment by 8 s, and each asks all peers.

Steps: 8 peers, one of which mines. The wallet's TCP packets to one peer are dropped. A follower watches an absent payment for 60 s.
Controls: WITHOUT_TRIGGER=1 (no drops), or the executable from before the fix.
Expected: some syncs after the first take under 1 s.
"""
import core_lab
from lab import *

generate_history(block_count=2000)
peers = core_lab.create_members(1, 8)
core_lab.write_network(peers)
for peer in peers:
    peer.start_node(*["--mine", "--mining-interval", "2s"] * (peer is peers[0]))
core_lab.wait_for_network(peers)
if not os.environ.get("WITHOUT_TRIGGER"):
    core_lab.set_drop_rules(f"ip saddr 127.0.0.1 ip daddr {peers[3].host} tcp dport {core_lab.PORT}")
start_process(EXECUTABLE, "sync", "--json", "--network", "network.toml", "--follow", "--interval", "1s", "--transaction", "ab" * 32,
              "--state", "wallet.state", stdout=open("updates.jsonl", "w"))
time.sleep(60)
updates = [json.loads(line) for line in open("updates.jsonl")]
rows = [(round(update.get("sync", update)["elapsed_ms"]), update["payments"][0]["status"], update["payments"][0]["asked_peer_count"]) for update in updates]
report_result(any(elapsed_ms < 1000 for elapsed_ms, *_ in rows[1:]), f"(elapsed_ms, status, asked_peer_count): {rows}")

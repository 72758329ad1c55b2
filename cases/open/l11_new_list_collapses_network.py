"""Publishing a signed list collapses a network with 3 monitors whose links are a third full.

Steps:
1. Start 24 peers and 3 monitors, each with a link of PACKET_RATE packets/s. Returning wallets (`superblock sync --state`) arrive at RATE.
2. After 10 s, delist one peer as docs/operations.md describes: `peer-list sign --remove`, `peer_list` on one node, SIGHUP.
3. Each arriving wallet has the old list, as every phone has that was offline during the change. The load stays the same.
Expected: at least 95% of the syncs that arrive 25 to 35 s after the change verify within 5 s.
Controls: TRIGGER=none publishes nothing. TRIGGER=none RATE=90 shows that the capacity is at least twice the load.
PACKET_RATE=1e9 gives the packets per sync without any loss. With ENTRY_COUNT=1 the wallets use a listed entry without a limit.
"""
import stress_lab
import lab
from stress_lab import PacketMeter, format_rates, get_setting

RATE, PACKET_RATE, TRIGGER = get_setting("RATE", 45), get_setting("PACKET_RATE", 120.0), get_setting("TRIGGER", "list")
network = stress_lab.Network(entry_count=get_setting("ENTRY_COUNT", 0), node_packet_cost=0.05)
network.peers[-1].arguments += ["--mine", "--mining-interval", "10s"]
network.start_nodes()
state_bytes = stress_lab.create_state()
network.peers[5].mine_branch(1)
for node in network.peers + network.monitors:
    node.set_packet_rate(PACKET_RATE)
load, meter, packets_per_sync = stress_lab.CommandLoad(RATE, 45, state_bytes), PacketMeter(network.peers), {}
for seconds in range(5, 50, 5):
    load.sleep_until(seconds)
    rates = meter.measure_rates()
    packets_per_sync[seconds] = rates["wallet_total"] * len(network.peers) / RATE
    print(f"{seconds} s: {len(network.list_marked_peers())} marked peers; packets/s per peer: {format_rates(rates)}")
    if seconds == 10 and TRIGGER == "list":
        lab.run_command("peer-list", "sign", "--network", "network.toml", "--key-file", "publisher.key", "--output", "peers.toml",
                        "--remove", network.peers[12].key[:8])
        network.peers[1].reload_config('peer_list = "peers.toml"')
load.sleep_until(51)
stress_lab.check_link_lag()
before, after = load.summarize_syncs(0, 9), load.summarize_syncs(35, 45)
print(f"before: {before}\nafter: {after}")
assert before["prompt_share"] > 0.95, f"the control failed before the trigger: {before}"
lab.report_result(after["prompt_share"] > 0.95,
                  f"{RATE} syncs/s, trigger {TRIGGER}: {before['prompt_share']:.0%} verified within 5 s before and {after['prompt_share']:.0%} 25 s after; "
                  f"the peers' packets per sync went from {packets_per_sync[10]:.0f} to {packets_per_sync[20]:.0f} and {packets_per_sync[45]:.0f}")

"""L10, third form: behind a listed entry, one clean restart of one peer collapses all peers for as long as the load lasts.

The entry has no limit, and stands for many machines. A one-core node carries about 23,000 packets/s and is sized for 500 syncs/s,
so RATE / PACKET_RATE = 2 corresponds to 92 entry machines at the documented sizing in front of 24 one-core peers.

Steps:
1. Start 24 peers and 3 monitors with links of PACKET_RATE packets/s, and one listed entry. RATE syncs/s arrive; the peers get none of their packets.
2. After 8 s, send SIGTERM to peer 0, and start it again DOWNTIME_SECONDS later, as docs/operations.md does for an upgrade.
3. Count the packets that are offered to peer 0 and to the other peers, by kind.
Expected: at least 95% of the syncs that arrive 30 to 40 s after the restart verify within 5 s.
TRIGGER=tie replaces the restart with two sibling tips of equal work, each on half of the nodes, and has no miner.
Control: TRIGGER=none.
"""
import time

import stress_lab
import lab
from stress_lab import PacketMeter, format_rates, get_setting

RATE, PACKET_RATE, TRIGGER = get_setting("RATE", 200), get_setting("PACKET_RATE", 100.0), get_setting("TRIGGER", "restart")
network = stress_lab.Network(entry_count=1)
network.peers[-1].arguments += ["--mine", "--mining-interval", "10s"] * (TRIGGER != "tie")
network.start_nodes()
for node in network.peers + network.monitors:
    node.set_packet_rate(PACKET_RATE)
restarted_peer = network.peers[0]


def restart_peer() -> None:
    restarted_peer.stop_node()
    time.sleep(get_setting("DOWNTIME_SECONDS", 2.0))
    restarted_peer.start_node()


load, meters = stress_lab.Load(RATE, 50), {"peer 0": PacketMeter([restarted_peer]), "other peers": PacketMeter(network.peers[1:])}
for seconds in [8, 10, 12, 14, 16, 18, 20, 30, 40, 50]:
    load.sleep_until(seconds)
    rates = {name: meter.measure_rates() for name, meter in meters.items()}
    print(f"until {seconds} s, packets/s: " + "; ".join(f"{name}: {format_rates(values)}" for name, values in rates.items()))
    if seconds == 8 and TRIGGER == "restart":
        lab.start_thread(restart_peer)
    elif seconds == 8 and TRIGGER == "tie":
        lab.start_thread(network.mine_sibling_tips)
load.sleep_until(56)
stress_lab.check_link_lag()
before, after = load.summarize_syncs(0, 7), load.summarize_syncs(40, 50)
print(f"before: {before}\nafter: {after}")
assert before["prompt_share"] > 0.95, f"the control failed before the trigger: {before}"
lab.report_result(after["prompt_share"] > 0.95,
                  f"{RATE} syncs/s, trigger {TRIGGER}: {before['prompt_share']:.0%} verified within 5 s before and {after['prompt_share']:.0%} 30 s after, "
                  f"when wallets filled {rates['other peers']['wallet_total'] / PACKET_RATE:.0%} of the other peers' links; "
                  f"{sum(node.get_status()['ready'] for node in network.peers)} of {len(network.peers)} peers ready")

"""A sync whose monitors mark all peers, and whose busy entry omits claims, stops sending and refuses at its timeout.

It never asks a drawn peer directly, and does not ask its entry again after the fault has ended.

Steps, with TRIGGER=relays, in which no link has a limit:
1. Start 24 peers, 3 monitors and a listed entry. 130 syncs/s make the entry busy. The wallets' links lose LOSS of the packets.
2. From 3 s to 16 s, drop UDP among the peers and the entry, so that the monitors mark every peer `not_relayed`. Wallets reach all nodes throughout.
3. The arrivals end at 18 s. Wait for every sync to end.
TRIGGER=surge reaches the same state without a fault, in fewer syncs: 12 peers with links of 350 packets/s get 70 syncs/s, and 200 more for 6 s.
Expected: at most 0.5% of the syncs refuse, and none with TRIGGER=surge. Each has over 25 s of its timeout of 45 s left on a healthy, idle network.
Controls: MONITOR_COUNT=0, and TRIGGER=none.
"""
import collections
import socket

import stress_lab
import lab
from stress_lab import SLOT_COUNT, PacketMeter, format_rates, get_setting

TRIGGER = get_setting("TRIGGER", "relays")
is_surge = TRIGGER == "surge"
network = stress_lab.Network(peer_count=12 if is_surge else 24, monitor_count=get_setting("MONITOR_COUNT", 3), entry_count=0 if is_surge else 1)
network.peers[-1].arguments += ["--mine", "--mining-interval", "10s"]
network.start_nodes()


def block_relay_traffic(protocol: int) -> None:
    for sender in network.peers + network.entries:
        for receiver in network.peers + network.entries:
            stress_lab.blocked_pairs[sender.slot * SLOT_COUNT + receiver.slot] = protocol


for node in network.nodes * is_surge:
    node.set_packet_rate(350)
loads = [stress_lab.Load(70, 18) if is_surge else stress_lab.Load(130, 18, "--loss", get_setting("LOSS", 0.1))]
loads[0].sleep_until(3)
if is_surge:
    loads.append(stress_lab.Load(200, 6, name="surge"))
block_relay_traffic(socket.IPPROTO_UDP if TRIGGER == "relays" else 0)
loads[0].sleep_until(16)
print(f"at 16 s, {len(network.list_marked_peers())} of {len(network.peers)} peers are marked")
block_relay_traffic(0)
meter = PacketMeter(network.peers + network.entries)
for seconds in range(24, 49, 8):
    loads[0].sleep_until(seconds)
    print(f"until {seconds} s: {len(network.list_marked_peers())} marks; packets/s per node: {format_rates(meter.measure_rates())}")
for load in loads:
    load.process.wait(60)
    load.summarize_syncs(0, 18)
stress_lab.check_link_lag()
records = [record for load in loads for record in load.read_syncs()]
refusals = collections.Counter(record["reason"] for record in records if record["reason"])
timeout_count = sum(record["duration"] > 44 for record in records if record["reason"])
lab.report_result(refusals.total() <= (0 if is_surge else 0.005 * len(records)),
                  f"trigger {TRIGGER}: {refusals.total()} of {len(records)} syncs refused {dict(refusals)}, {timeout_count} of them at the timeout of 45 s")

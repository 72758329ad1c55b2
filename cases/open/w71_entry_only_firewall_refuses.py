"""A wallet whose firewall permits only the entry's host refuses, although it verifies if only the WebSocket is permitted.

Steps: 8 healthy peers, one of them with two machines, run with 3 monitors and an entry that is listed with its UDP and TCP address and with a `ws://`
address. The wallets' firewall drops all packets but those to the entry's host. 6 wallets sync with the default timeout.

Controls: the same wallets without a firewall, and with one that also drops the packets to the entry's UDP and TCP port.

Expected: all syncs verify. The sync is attested, so the monitors' floor replaces the windows of the machines that the wallet cannot contact.
"""
import core_lab
import lab

lab.generate_history()
peers, monitors, entry = [*core_lab.create_members(1, 8), core_lab.Member(9, key_index=1)], core_lab.create_members(31, 3), core_lab.Member(41)
core_lab.write_network(peers, monitors, [entry.address, f"{entry.key}@ws://{entry.host}:7402"])
for node in peers + monitors:
    node.start_node()
entry.start_node("--public-http", f"{entry.host}:7402")
core_lab.wait_for_network([*peers, entry], monitors)
outcomes = {}
for name, rules in (("no firewall", []), ("only the WebSocket", [f"ip saddr 127.0.0.1 th dport {core_lab.PORT}"]),
                    ("only the entry's host", [f"ip saddr 127.0.0.1 ip daddr != {entry.host} th dport {core_lab.PORT}"])):
    core_lab.set_drop_rules(*rules)
    results = core_lab.run_syncs(6)
    outcomes[name] = core_lab.count_outcomes(results)
    print(name, [(result["reason"], round(result["elapsed_ms"] / 1000, 1), result["is_attested"]) for result in results], flush=True)
lab.report_result(all(counts == {"verified": 6} for counts in outcomes.values()), str(outcomes))

"""An honest peer that is silent for 3 s twice, without a drain, is excluded for 10 minutes.

Steps: 9 peers and a monitor. One peer is paused until the monitor marks it, and resumed. That is repeated after the mark has ended.

Expected: the second mark ends within a minute, as the first does. Control: with WITHOUT_TRIGGER=1 there is one outage.
"""
from operator_lab import *

generate_history(block_count=2000)
peers, monitor = [ConfiguredNode(index) for index in range(9)], ConfiguredNode(10)
run_command("network-file", "--network", "history/network.toml", "--output", "network.toml", *repeat_flag("--peer", [node.peer for node in peers]),
            "--monitor", monitor.peer)
for node in [*peers, monitor]:
    node.copy_history()
    node.install_file("network.toml")
    node.spawn_process()


def is_marked() -> bool:
    return any(peer["status"] != "healthy" for peer in monitor.request_json("/v1/peers")["peers"] if peer["peer"].startswith(peers[0].key))


assert wait_until(lambda: monitor.request_json("/v1/peers")["ready"] and not is_marked())
has_ended = []
for _ in range(1 + HAS_TRIGGER):
    peers[0].process.send_signal(signal.SIGSTOP)
    assert wait_until(is_marked)
    peers[0].process.send_signal(signal.SIGCONT)
    has_ended.append(bool(wait_until(lambda: not is_marked(), 60)))
assert has_ended[0], "the first mark did not end"
report_result(all(has_ended), f"whether each mark ended within 60 s: {has_ended}")

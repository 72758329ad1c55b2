"""The wallet's firewall passes UDP, but TCP only to the port of the listed WebSocket entry. The wallet syncs, sends and confirms a mined payment.

A UDP answer ends the search for a WebSocket entry, although sends and confirmations need a connection. They try only the peers' TCP ports,
and fail for as long as the wallet is on that network. The control in the same run also blocks UDP, and the entry then serves all three calls.

Expected: a call tries UDP, TCP and then the WebSocket entry, so the send is accepted and the payment confirmed.
"""
from lab import *

ROUND_COUNT = 2
passes_udp = False


def run_calls(name: str) -> list[tuple[str, str, str]]:
    outcomes = []
    for index in range(ROUND_COUNT):
        Path("payment").write_text(f"{name} {index}")
        sync = run_client("wallet.toml", "--state", name)
        send = run_client("wallet.toml", "--state", name, "--file", "payment", "--first-attempt", command="send")
        confirm = run_client("wallet.toml", "--state", name, "--transaction", payment_id, command="confirm")
        outcomes.append((sync["status"], send["payment_status"], confirm["payment_status"]))
        print(f"{name}: sync {sync['status']} by {sync['carrier']}, send {send['payment_status']} in {send['elapsed_ms']:.0f} ms, payment {confirm['payment_status']}")
    return outcomes


generate_history()
nodes = [Node(index) for index in range(8)]
entry_key, entry_network_file = run_command("key", "generate", "entry.key").split()[-1], write_network_file(node.format_peer() for node in nodes)
shutil.copytree("history", "entry")
start_process(EXECUTABLE, "node", "--network", entry_network_file, "--data-directory", "entry", "--key-file", "entry.key",
              "--listen", "127.0.0.1:7420", "--public-http", "127.0.0.1:8443")
assert wait_until(lambda: HTTP.open("http://127.0.0.1:8443/health", None, 3)), "the entry is not ready"
Link(lambda packet: 0.02 if packet.is_udp and passes_udp else None)
run_command("network-file", "--network", write_network_file(node.format_link_peer() for node in nodes), "--output", "wallet.toml",
            "--entry", f"{entry_key}@ws://127.0.0.1:8443")
payment_id, expected = nodes[0].request_json("/v1/blocks/19998")["transactions"][0], ("verified", "pending", "confirmed")
assert run_calls("udp-blocked") == [expected] * ROUND_COUNT, "the control has failed"
passes_udp = True
outcomes = run_calls("udp-passes")
report_result(outcomes == [expected] * ROUND_COUNT, f"with UDP open and TCP only to the entry, the sync, the send and the confirmation gave {outcomes}")

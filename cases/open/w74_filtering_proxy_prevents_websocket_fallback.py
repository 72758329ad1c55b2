"""The wallet's network passes only the WebSocket entry. A filtering proxy answers each connection to any other port with `403 Forbidden`, and no
datagram is answered. The list has the recommended 24 peers and 3 monitors. The wallet syncs, sends and confirms a mined payment.

Twelve such replies confirm a "captive portal" and end the call after 0.3 to 0.5 s, before the first hello to the entry is due at 0.9 s. No call ever
tries the entry. The control in the same run has a proxy that closes the connections without a reply.

Expected: a call tries the WebSocket entry before it reports a portal, so all three calls succeed.
"""
from wallet_lab import *

ROUND_COUNT = 3
proxy_reply = b""


def reject_connection(connection: socket.socket) -> None:
    connection.recv(4096)
    connection.sendall(proxy_reply)


def run_calls(name: str) -> list[tuple[str, str, str]]:
    outcomes = []
    for index in range(ROUND_COUNT):
        Path("payment").write_text(f"{name} {index}")
        sync = run_client("wallet.toml", "--state", name)
        send = run_client("wallet.toml", "--state", name, "--file", "payment", "--first-attempt", command="send")
        confirm = run_client("wallet.toml", "--state", name, "--transaction", payment_id, command="confirm")
        outcomes.append((sync["network_failure"] or sync["status"], send["payment_status"], confirm["payment_status"]))
        print(f"{name}: {describe_sync(sync)}; {outcomes[-1]}")
    return outcomes


devnet = Devnet("--nodes", 24, "--monitors", 3, "--entries", 1, "--websocket", "--no-mine")
Path("wallet.toml").write_text(devnet.network_text.replace("@127.0.0.1:", "@127.0.0.2:"))
for port in re.findall(r"@127\.0\.0\.1:(\d+)", devnet.network_text):
    start_tcp_server("127.0.0.2", int(port), reject_connection)
payment_id = request_json(devnet.nodes[0]["http"] + "/v1/blocks/4000")["transactions"][0]
expected = [("verified", "pending", "confirmed")] * ROUND_COUNT
assert run_calls("closing-proxy") == expected, "the control has failed"
proxy_reply = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"
outcomes = run_calls("replying-proxy")
report_result(outcomes == expected, f"behind a proxy that passes only the entry, {ROUND_COUNT} rounds of a sync, a send and a confirmation gave {sorted(set(outcomes))}")

"""One hostile machine gets 5 s for each round, up to 30 s in all, so it delays every sync by 10 to 23 s. The documented cost is 5 or 6 s (T75, T80).

Steps: 9 honest peers and 3 monitors. (a) A `hostile-node` with a sewn chain is a *down* peer. A proxy passes its first 5 datagram replies
to each wallet at once, and delays the others by 4.8 s. (b) One with `--fault trickle` is the entry, and the wallet lists no live monitor.
Expected: every sync verifies within 8 s. Controls: wallets of RELEASE_0_5; and a proxy without a delay (99 prompt replies).
"""
import concurrent.futures
import contextlib
import json
import os
import socket
import subprocess
import threading
import time
import core_lab
import lab

DELAY_SECONDS = 4.8
lab.generate_history()
peers, monitors, hostile = core_lab.create_members(1, 9), core_lab.create_members(31, 3), core_lab.Member(50)
core_lab.write_network(peers + [hostile], monitors)
for node in peers + monitors:
    node.start_node()
core_lab.wait_for_network(peers, monitors)
backend = (hostile.host, 7500)
lab.start_process(lab.EXECUTABLE, "hostile-node", "--network", "network.toml", "--history-directory", "history", "--key-file", hostile.key_file,
                  "--listen", "%s:%d" % backend, "--http", f"{hostile.host}:7401", "--strategy", "chain-sewing", "--seed", 89,
                  "--fork-depth", 100, "--fault", "none")
assert lab.wait_until(lambda: hostile.request_json("/v1/status") and all(monitor.list_marks() for monitor in monitors))


def start_proxy(port: int, prompt_count: int) -> None:
    listener, clients = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), {}
    listener.bind((hostile.host, port))

    def forward_replies(upstream, source, tags):
        while reply := upstream.recv(65536):
            if reply[1:9] not in tags:
                tags.append(reply[1:9])
            timer = threading.Timer(DELAY_SECONDS * (tags.index(reply[1:9]) >= prompt_count), listener.sendto, (reply, source))
            timer.daemon = True
            timer.start()

    def forward_requests():
        while True:
            request, source = listener.recvfrom(65536)
            if source not in clients:
                clients[source] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                clients[source].connect(backend)
                lab.start_thread(forward_replies, clients[source], source, [])
            clients[source].send(request)

    def forward_connection(connection):
        with socket.create_connection(backend) as upstream:
            def forward_input():
                with contextlib.suppress(OSError):
                    while data := connection.recv(65536):
                        upstream.sendall(data)
            lab.start_thread(forward_input)
            while data := upstream.recv(1 << 20):
                time.sleep(DELAY_SECONDS * (prompt_count < 99))
                connection.sendall(data)

    lab.start_thread(forward_requests)
    lab.start_tcp_server(hostile.host, port, forward_connection)


def run_sync(executable: str, variant: int | str, *arguments: str) -> dict:
    command = [executable, "sync", "--json", "--network", f"wallet-{variant}.toml", *arguments]
    result = json.loads(subprocess.run(command, capture_output=True).stdout)
    print(f"{executable} {arguments}, variant {variant}: {lab.describe_sync(result)}, attested: {result['is_attested']}\n", end="", flush=True)
    return result


prompt_counts = [*map(int, os.environ.get("PROMPT_COUNT", "5").split()), 99]
for count in prompt_counts:
    start_proxy(7600 + count, count)
    core_lab.write_network(peers + [f"{hostile.key}@{hostile.host}:{7600 + count}"], monitors, path=f"wallet-{count}.toml")
entry = core_lab.Member(51)
lab.start_process(lab.EXECUTABLE, "hostile-node", "--network", "network.toml", "--history-directory", "history", "--key-file", entry.key_file, "--listen", entry.listen_address,
                  "--http", f"{entry.host}:7401", "--strategy", "chain-sewing", "--seed", 89, "--fork-depth", 100, "--fault", "trickle")
assert lab.wait_until(lambda: entry.request_json("/v1/status"))
core_lab.write_network(peers, core_lab.create_members(90, 3), [entry], path="wallet-entry.toml")
variants = [*prompt_counts, "entry"]
with concurrent.futures.ThreadPoolExecutor(30) as pool:
    futures = [time.sleep(0.1) or pool.submit(run_sync, lab.EXECUTABLE, count, *arguments) for count in variants for arguments in ([], [], ["--timeout", "8s"])]
    for variant in variants:
        pool.submit(run_sync, os.environ["RELEASE_0_5"], variant)
results = [future.result() for future in futures]
lab.report_result(all(result["elapsed_ms"] < 8000 for result in results), f"the slowest sync took {max(result['elapsed_ms'] for result in results):.0f} ms; {core_lab.count_outcomes(results)}")

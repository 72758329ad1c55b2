"""SIGTERM for one of two entry machines stalls every npm wallet that uses it for 20 s, far longer than SIGKILL does.

1. Start 24 peers, 3 monitors and 2 entry machines behind one name. Three npm wallets sync in a loop,
   and five further WebSocket wallets arrive each second.
2. Restart the machine with the name's first address, as "Upgrade" in docs/operations.md does: SIGTERM, wait for the exit, start.

Expected: no sync takes over 10 s, because the other machine is ready throughout.
Control: the same restart with SIGKILL, which this script runs first.
WEB_PACKAGE names the npm package. Its dependency `ws` must be in its node_modules, or in NODE_PATH.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

LIBRARY = Path(__file__).resolve().parents[1] / "lib"
import lab
from monitored_network import MonitoredNetwork

shutil.copytree(os.environ["WEB_PACKAGE"], "package")
if not os.path.isdir("package/node_modules/ws"):
    shutil.copytree(next(path for directory in os.environ["NODE_PATH"].split(":") if (path := Path(directory, "ws")).is_dir()), "package/node_modules/ws")
os.environ["WEB_PACKAGE"] = os.path.abspath("package")
network = MonitoredNetwork(mining_interval="20s", unlisted_count=0)
phones, syncs = [network.add_phone() for _ in range(3)], []
network.start_link()
network.start_nodes()


def run_syncs(index: int) -> None:
    process = lab.start_process(*phones[index].prefix, "node", LIBRARY / "web_wallet.mjs", "network.toml", f"{index}.state",
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with contextlib.suppress(BrokenPipeError, json.JSONDecodeError):
        while True:
            print(json.dumps({"command": "sync"}), file=process.stdin, flush=True)
            syncs.append({**json.loads(process.stdout.readline()), "end": time.time()})
            time.sleep(0.3)


def measure_restart(signal_number: signal.Signals) -> float:
    """Returns the duration of the longest sync in seconds. A refusal counts as 45 s."""
    start = time.time()
    network.entries[0].stop_node(signal_number)
    stop_seconds = time.time() - start
    network.entries[0].start_node()
    time.sleep(12)
    durations = [sync["elapsed_ms"] / 1000 if sync["tip"] else 45 for sync in syncs if sync["end"] > start]
    print(f"{signal_number.name}: exit after {stop_seconds:.1f} s; {len(durations)} syncs, the longest {sorted(round(value, 1) for value in durations)[-4:]}")
    return max(durations)


lab.start_process(lab.EXECUTABLE, "load", "--network", "network.toml", "--chain", "history", "--rate", 5, "--duration", "200s", "--websocket-share", 1)
for index in range(len(phones)):
    lab.start_thread(run_syncs, index)
assert lab.wait_until(lambda: len(syncs) >= 15), "the wallets finished fewer than 15 syncs"
kill_seconds, terminate_seconds = measure_restart(signal.SIGKILL), measure_restart(signal.SIGTERM)
lab.report_result(terminate_seconds <= 10, f"the longest sync took {terminate_seconds:.1f} s after SIGTERM, and {kill_seconds:.1f} s after SIGKILL")

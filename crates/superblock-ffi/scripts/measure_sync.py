"""Measures a returning phone's syncs through the Python binding, against a running network.

Usage: measure_sync.py NETWORK_FILE STATE_FILE

Every sync starts from a copy of STATE_FILE, so that it downloads the same update and writes the state.
"""

import shutil
import statistics
import sys
import tempfile
import time

from superblock import WalletClient

SYNC_COUNT = 1000

network_path, initial_state_path = sys.argv[1:]
samples: dict[str, list[float]] = {}
with tempfile.TemporaryDirectory() as directory:
    for _ in range(SYNC_COUNT):
        state_path = shutil.copy(initial_state_path, directory)
        open_cpu_start = time.process_time()
        client = WalletClient(network_path, state_path)
        start, cpu_start = time.perf_counter(), time.process_time()
        result = client.sync()
        elapsed_ms, cpu_ms = (time.perf_counter() - start) * 1e3, (time.process_time() - cpu_start) * 1e3
        if result.undecided:
            sys.exit(f"cannot decide: {result.undecided}")
        for name, value in {
            "CPU of open (ms)": (cpu_start - open_cpu_start) * 1e3,
            "CPU of sync (ms)": cpu_ms,
            "sync (ms)": elapsed_ms,
            "binding overhead (ms)": elapsed_ms - result.elapsed_ms,
            "headers": result.header_count,
            "bytes": result.byte_count,
        }.items():
            samples.setdefault(name, []).append(value)
for name, values in samples.items():
    print(f"{name}: median {statistics.median(values):.2f}, p99 {statistics.quantiles(values, n=100)[98]:.2f}")

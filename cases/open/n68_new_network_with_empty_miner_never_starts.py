"""A new network whose miner is not the machine of step 2 never becomes ready while one listed node is not running.

Steps: "Start a network" of docs/operations.md. The history is 20 minutes old, and only node 0 has it. Node 1 has `mine = true`.
All listed nodes but the last are started (NODE_COUNT, default 3).

Expected: "They become ready once most are running", and the miner adds a block, within 110 s.
Controls: WITHOUT_TRIGGER=1 copies the history to the miner too. ALL_RUNNING=1 starts the last node too.
"""
from node_lab import *

NODE_COUNT = int(os.environ.get("NODE_COUNT", 3))
generate_history("--end-time", int(time.time()) - 1200, block_count=2000)
network_file = write_network_file(map(format_peer, range(NODE_COUNT)))
nodes = [FullNode(index, *["--mine"] * (index == 1), network_file=network_file,
                  source_directory="history" if index == 0 or (index == 1 and os.environ.get("WITHOUT_TRIGGER")) else None)
         for index in range(NODE_COUNT - (not os.environ.get("ALL_RUNNING")))]
start_time = time.monotonic()
has_started = wait_until(lambda: all(node.get_status()["ready"] and node.get_tip()["height"] > 2000 for node in nodes), 110)
elapsed_seconds = time.monotonic() - start_time
for node in nodes:
    status = node.get_status()
    print(node.index, status["ready"], status["tip"]["height"], [text[:150] for text in status["warnings"]])
report_result(has_started, f"after {elapsed_seconds:.0f} s, {sum(node.get_status()['ready'] for node in nodes)} of {len(nodes)} running nodes are ready, "
                           f"at height {nodes[1].get_tip()['height']}; a wallet gets {describe_sync(run_client(network_file, '--timeout', '20s'))}")

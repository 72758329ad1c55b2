"""An uncaught Python exception still erases `reorg` and `state_recovery` if a `Follower` owns the client, or in a worker thread or process.

Control: the same follower with the client in a variable, and the same function on the main thread.
Expected (docs/bindings.md): "A Python process that ends with an uncaught exception closes no client."
"""
from lab import *

WALLET = """
import multiprocessing, sys, threading
from superblock import Follower, WalletClient
def store_result(result):
    assert result.state_recovery
    print("synced", flush=True)
    raise OSError("the database is locked")
def run_wallet():
    client = WalletClient(*sys.argv[1:])
    store_result(client.sync())
"""
CONTROLS = ["run_wallet()", "client = WalletClient(*sys.argv[1:])\nfollower = Follower(client)\nfor update in follower: store_result(update.sync)"]
CRASHES = {"follower": "follower = Follower(WalletClient(*sys.argv[1:]))\nfor update in follower: store_result(update.sync)",
           "thread": "threading.Thread(target=run_wallet).start()",
           "process": "process = multiprocessing.Process(target=run_wallet); process.start(); process.join()"}
generate_history(block_count=2000)
node = Node(0)
network_file = write_network_file([node.format_peer()])
os.mkdir("base")
old_tip = run_client(network_file, "--state", "base/state")["tip"]
shutil.copy("base/state", "backup")
Path("payment").write_text("pay 5")
run_client(network_file, "--state", "base/state", "--file", "payment", command="send")
shutil.copy("backup", "base/state")
run_command("reorg", "--peer", node.format_peer(), "--data-directory", node.data_directory, "--depth", 6)
assert wait_until(lambda: node.get_tip() != old_tip), "the node did not adopt the branch"


def is_notice_lost(source: str) -> bool:
    state_file = shutil.copytree("base", f"copy-{next(COUNTER)}") + "/state"
    process = subprocess.run([sys.executable, "-c", WALLET + source, network_file, state_file], capture_output=True)
    assert process.stdout and b"database is locked" in process.stderr, "the wallet did not sync and crash"
    result = run_client(network_file, "--state", state_file)
    return not (result.get("reorg") and result.get("state_recovery"))


assert not any(map(is_notice_lost, CONTROLS)), "control: a notice was lost"
lost_counts = {name: sum(is_notice_lost(source) for _ in range(3)) for name, source in CRASHES.items()}
report_result(not any(lost_counts.values()), f"runs with lost notices, of 3 each: {lost_counts}")

"""The notices of 0.5.0 have no loss number, so a new client's deferred erasure removes that of a later loss.

Steps: twice, the other client sends, the state is restored, and it writes the state by `withdraw_send`. The new client syncs after each loss.
Controls: both clients new, and both old. Expected: a result reports the second loss.
"""
from lab import *


WALLET = """
import sys
from superblock import WalletClient, compute_transaction_id
client = WalletClient(*sys.argv[1:])
def withdraw_send(transaction):
    client.withdraw_send(compute_transaction_id(transaction))
for line in sys.stdin:
    print(repr(eval(line)), flush=True)
"""
generate_history(block_count=2000)
node = Node(0, "--mine", "--mining-interval", "200ms")
assert wait_until(lambda: node.get_status()["ready"]), "the node is not ready"
network_file = write_network_file([node.format_peer()])
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "-l", "disk"])


def start_wallet(is_old: bool, state_file: str) -> Callable[[str], Any]:
    """Returns a function that evaluates an expression in a process with an open `client`."""
    python = [os.environ["PYTHON_0_5"], "-E"] if is_old else [sys.executable]
    process = start_process(*python, "-B", "-c", WALLET, network_file, state_file, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=None, text=True)
    def evaluate_expression(expression: str) -> Any:
        print(expression, file=process.stdin, flush=True)
        return eval(process.stdout.readline())
    return evaluate_expression


def is_reported(is_reader_old: bool, is_writer_old: bool) -> bool:
    state_file = f"disk/{next(COUNTER)}.state"
    reader, writer = start_wallet(is_reader_old, state_file), start_wallet(is_writer_old, state_file)
    writer("client.send(b'first', 0).id")
    shutil.copy(state_file, "backup")
    def lose_send() -> None:
        writer(f"client.send(b'pay {next(COUNTER)}', 0).id")
        shutil.copy("backup", state_file)
        writer("withdraw_send(b'other')")
    lose_send()
    assert reader("client.sync().state_recovery"), "the first loss was not reported"
    lose_send()
    return any(wallet("client.sync().state_recovery") for wallet in (reader, writer))


assert is_reported(False, False) and is_reported(True, True), "control: the second loss was not reported"
lost_count = sum(not is_reported(False, True) for _ in range(3))
report_result(lost_count == 0, f"{lost_count} of 3 second losses were never reported")

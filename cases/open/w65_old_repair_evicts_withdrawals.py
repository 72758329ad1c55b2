"""A client of 0.5.0 repairs a restored state, takes the removal records for withdrawals, and evicts the real withdrawal.

Steps: a send that never left is withdrawn, and the state is copied. 4,100 removals follow. The copy is restored, the other open client syncs,
and the app repeats the send, as `state_recovery` tells it to. Controls: both clients new, and both old.
Expected: the withdrawn send is not mined.
"""
from lab import *

from superblock import compute_transaction_id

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


def is_mined(is_writer_old: bool, is_reader_old: bool) -> bool:
    state_file = f"disk/{next(COUNTER)}.state"
    writer, reader, transaction = start_wallet(is_writer_old, state_file), start_wallet(is_reader_old, state_file), state_file.encode()
    writer(f"client.send({transaction}, 0).id, withdraw_send({transaction})")
    shutil.copy(state_file, "backup")
    writer("len([(withdraw_send(b'other'), client.resume_send(b'other')) for _ in range(4100)])")
    reader("len(client.list_sends())")
    shutil.copy("backup", state_file)
    assert reader("client.sync().state_recovery"), "the restore was not reported"
    writer(f"client.send({transaction}).is_withdrawn")
    return wait_until(lambda: node.request_json(f"/v1/transactions/{compute_transaction_id(transaction)}"), 3)


assert not (is_mined(False, False) or is_mined(True, True)), "control: the withdrawn send was mined"
mined_count = sum(is_mined(False, True) for _ in range(3))
report_result(mined_count == 0, f"{mined_count} of 3 withdrawn sends were mined")

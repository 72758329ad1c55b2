"""One flipped bit in the journal's first batch, or in a length, still drops every later transaction.

Steps: 20 transactions are posted, and the node is killed. After its restart 20 more are posted, and it is killed again.
One bit of pool.journal is flipped: in the first transaction, or with DAMAGE=length in the length of the 21st.

Expected: the last 19 transactions, whose batches are intact, are restored.
Control: WITHOUT_TRIGGER=1 flips a bit in the bytes of the 21st.
"""
from node_lab import *

generate_history(block_count=2000)
node, transactions = FullNode(0), [os.urandom(200) for _ in range(40)]
for batch in (transactions[:20], transactions[20:]):
    for transaction in batch:
        node.request_json("/v1/transactions", transaction)
    node.stop_process(signal.SIGKILL)
    if batch[0] == transactions[0]:
        node.start_process()
path = Path("data-0/pool.journal")
contents = bytearray(path.read_bytes())
offset = (contents.index(transactions[20]) + 5 if os.environ.get("WITHOUT_TRIGGER") else
          contents.index(transactions[20]) - 2 if os.environ.get("DAMAGE") == "length" else contents.index(transactions[0]) + 5)
contents[offset] ^= 1
path.write_bytes(contents)
node.start_process()
pooled_count = node.read_metrics()["pool_transactions"]
print([line[:220] for line in node.read_log().splitlines() if "queued transactions" in line])
report_result(pooled_count == 39 or (pooled_count >= 20 and os.environ.get("DAMAGE") != "length"), f"{pooled_count:.0f} of 40 transactions are restored")

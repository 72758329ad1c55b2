# Sends, resends and the search for payments

All runs are from one shared 32-core machine with a load average of 50 to 200, 500,000 blocks and round trips of 100 ms.
"New" is commit a12a94c. `crates/superblock-ffi/benchmarks/measure_sends.py` made them, except those with real TCP windows.

## A send that looked failed could be mined

0.3.0 answered `not_accepted` whenever no receipt came back. For three minutes, six wallets sent through random kills, timeouts of
100 to 400 ms and lost links, while a third of 24 nodes were killed every 15 s and 6 or 40 blocks were replaced.

| | sends | mined | mined after `not_accepted` | stored and never mined |
|---|---|---|---|---|
| 0.3.0 | 1,554 | 609 | 149 | nothing is stored |
| new | 1,266 | 831 | 0 | 0 |
| with relayed claims (d52cc8e) | 1,302 | 913 | 0 | 0 |

These options were reasoned about, not measured:

| question | choice | rejected, and why |
|---|---|---|
| A send that never left | Discard it. | Queueing it makes "not sent" false later, and a user who paid again pays twice. |
| Every peer refuses | `unknown`, and resend. | `not_accepted`: a peer can refuse a transaction and still mine it. |
| The state cannot be written | An error, before anything leaves. | Sending anyway loses the payment in a crash. |
| A pool has it | Resend, with a longer backoff. | No resend: one false `pending` would stop them for good. |
| Two processes | Change the sends only in the file, under its lock. | Merging copies, as for the chain, revives withdrawn and discarded sends. |
| A stable send | Keep it until room is needed. | Dropping it lets a crash lose its confirmation, and a deep reorg its bytes. |

The first version rechecked stable sends in the search after a reorg. A suspension during that search let the new chain be saved
without it. They are now marked in a write of their own, before the search.

## One hung node

Returning at the first majority lets five fast hostile peers swallow a send. Memory alone leaves the first send of each phone
slow. So a late peer is replaced, until 12 peers and three fifths have accepted. With one of 24 nodes stopped, 300 sends took:

| | median | p99 |
|---|---|---|
| 0.3.0 | 335 ms | 7,382 ms |
| new | 348 ms | 855 ms |

The median pays for two synced writes. A list of fewer than 13 peers cannot give that quorum, so there the hung peer costs one
timeout and is then remembered.

## Many ids

0.3.0 doubled the peers each second, whether or not the first was making progress, and each new peer began with all open ids. Now
an id has one peer at a time, and more only after a denial, a failure or lateness. Batches of 256 go to different peers at once.
With real TCP windows and 8 nodes, in three alternating runs that differed by at most 6%:

| ids | 0.3.0 | new |
|---|---|---|
| 200 | 0.19 MB, 1.4 s | 0.19 MB, 1.4 s |
| 1,000 | 1.21 MB, 5.2 s | 0.86 MB, 1.6 s |
| 5,000 | 19.9 MB, 24.0 s | 4.23 MB, 4.2 s |

Two guesses were wrong:

- A fixed second per round made honest peers late: a test of 3,000 ids sent 4,940 requests. Each answer now extends the round.
- A remembered peer was skipped once any 12 others had denied a payment. The audit then found 5 wrong `not_found` in 95 calls,
  with 14 of 24 nodes on a lighter fork. Only peers on the verified tip count now, and only slowness about payments is a reason to skip.

## Rotating keys under load

Commit 25d94eb, 4 million blocks and 24 nodes on loopback, on a machine with a load average of about 200. During 70 s of `load` at 300
syncs a second, two node keys and the publisher's key were replaced. Its phones never take a new list, so they kept asking the
retired keys. Nine wallet commands, one of 0.3.0, also synced in a loop.

| the second new key | failed syncs of `load` | p99 | failed syncs of the commands |
|---|---|---|---|
| on another port | 0 of 21,064 | 12.5 s | 0 of 3,255 |
| on the same port, two runs | 5,918 of 20,862; 2,050 of 20,659 | timeout | 0 of 9,340 |

A node with another key closes each connection at once. The client cannot tell that from a reset of an honest peer, and connects
40 times in 4 s. The generator probably ran out of CPU time: the commands beside it did not fail, and neither did an earlier run
at 60 syncs a second. A growing delay between those connections was not tried.

## Figures of 0.4.0

At 25d94eb, with 4 million blocks and 100 ms links, at a raised priority on a machine with a load average of about 200.
[wallet.md](../docs/wallet.md#cost) has the Rust library's figures.

`crates/superblock-ffi/benchmarks/measure_sends.py EXPERIMENT HISTORY_DIRECTORY`, on 24 nodes:

| experiment | result |
|---|---|
| `faults` | Of 993 sends, 603 were mined. All of those were reported as confirmed, and none as not sent. |
| `hung-node` | 300 sends: median 0.39 s, p99 0.94 s |
| `many-ids` | 200, 1,000 and 5,000 ids: 0.22, 1.03 and 5.1 MB, in 0.56, 0.64 and 1.6 s |

`crates/superblock-ffi/scripts/measure-payments`:

| call | current phone: median, in each language | new phone: Python, Kotlin, Swift |
|---|---|---|
| sync | 0.11 s, 3 KB | 0.23, 0.28, 0.22 s; 16 KB |
| send | 0.34 s, 4 KB | |
| 20 recent payments | 0.42 s, 6 KB | 0.53, 0.61, 0.54 s; 19 KB |
| 200 across the history | 0.54 s, 208 KB | 0.66, 0.75, 0.67 s; 221 KB |

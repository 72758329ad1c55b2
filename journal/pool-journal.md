# Keeping accepted transactions through a crash

**Problem.** The pool was saved only at a clean stop. A wallet resends, but a client of the HTTP API does not, and nobody resends the transactions of a block that a reorg has replaced.
A kill after 3,200 accepted `POST`s left none of them.

| option | result |
|---|---|
| Save the pool each second | A crash still loses a second of acknowledged transactions, and each save writes up to 32 MiB. |
| One overflow file for each transaction | Two flushes for each, and a limit of 1,024 files. |
| Append to the reserved file, which the stop then renames | No second copy, but the stop writes the pool in rank order, and a crash during that would destroy the journal. |
| Record the wallets' and peers' transactions too | Any stranger could then make the node flush, and their senders resend anyway. |
| **Append local and recovered transactions to `pool.journal`, and flush before the reply** | Chosen. |

The journal has the saved pool's format with one record for each transaction, so one decoder reads both, and another network's journal is set aside in the same way. Nothing records a removal: a start
discards what the chain holds. The file is written again at twice its initial length plus 1 MiB.

The write and the flush precede the insertion, so that a transaction which the disk refuses is not mined after its 503. At first the flush followed it, outside the lock, so that concurrent requests shared one.
Then a failed flush gave 503 for a transaction that was already relayed. The table below is from that version: 16 clients now share the rate of one.
A reorg records the replaced transactions *before* its commit. Afterwards would leave a moment in which they are nowhere.

## Cost

`POST`s of 250 bytes from Python, on two busy cores and a shared disk. Two alternating runs of each; the new build is the debug profile.

| clients | 0.5.0 | with the journal |
|---|---|---|
| 1 | 5,936 and 3,645/s, median 0.15 and 0.22 ms | 1,267 and 397/s, median 0.61 and 1.21 ms |
| 16 | 4,259 and 3,500/s | 3,179 and 2,327/s |

A reorg whose replaced blocks have transactions waits for one more flush, or three if the journal is first written again.

## Limits

A reorg keeps at most 1 GiB of replaced transactions. With less than 8 MiB free they go into the reserved file, which the next such reorg overwrites in place.

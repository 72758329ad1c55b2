# The wallet API, its state and its payment proofs

## Problem

The decision state machine answers one question for one stored chain. A wallet also needs that answer to
survive a phone's life, and it needs payment proofs that 7 hostile peers cannot hide. Each choice below came
from a failing test or from following one event, such as a suspension, through every phase of a call.

## Driver: one future per sync

A sync polls its connections in place. A task per connection would need channels, and a cancelled sync would
have to stop each task. With one future, dropping it closes everything, the read limit of each connection is
asked from the state machine at every poll, and the load generator runs the same code. The alternative was
not built, so there are no figures for it.

The first reply that is read after a stall of the process expires every request whose reply waits in another
socket. The driver therefore subtracts late wake-ups, up to 10 s in all, from the machine's time. Longer gaps
count as a suspension, and the call starts again.

Wrong guess: that the state machine sees every suspension. A test that suspends in each phase failed for the
first one. The gap fell before the machine existed, used up the deadline, and gave "none of the 0 peers tried
gave a verifiable proof". The client now checks the clock before the machine starts and after the write.

## Two processes on one state file

| option | flaw |
|---|---|
| hold a lock for the whole sync | A suspended process blocks the other one for hours. |
| last writer wins | A slower process lowers the stored work, and one process consumes the other's reorg notice. |
| a log of reorgs in the file | Two concurrent syncs start from the same tip, so their results are not one sequence. |
| lock only the write, keep the heavier chain, compare with the client's own last tip (chosen) | One more round trip when the file's tip is not the client's. |

The same comparison keeps the notice when a call is cancelled after its write. It cannot help an app that is
killed between the write and its own records, so every result carries `previous_tip`.

The checksum covers the version byte and is checked first. Otherwise one flipped bit would look like a newer
release, and the wallet would refuse its state for ever instead of recovering.

The test for a kill during the write first raced a SIGKILL against the temporary file. That passed, but it
depends on a slow flush. It now sets a file size limit, so that the kernel kills the process inside the write.

## Payment proofs

1. Asking one peer lets it hide the payment. All answering peers are asked, and only a proof counts.
2. Taking the first proof lets a hostile miner repeat the transaction in a new block and report 1 confirmation.
   The lowest block wins, and only a block k deep ends the query early.
3. A path to the adopted block k deep exists only on chains that contain that block. An honest peer whose tip
   is older than the proof's contiguous headers has none, so the others could still hide the payment. Such a
   peer now opens the payment's block and a shared header of the adopted proof in its own history. This reuses
   the audit's opening, so the protocol did not change. Removing either of its two checks fails a test.

Blaming a peer for a proof that fails was rejected: an honest peer on a stale branch sends exactly that.

## Follow mode

A subscription would be cheaper, but a silent subscription looks like a quiet chain. Follow mode repeats whole
syncs with new peers. At a few new blocks that cost about 2.6 KB a sync with 4 peers.

## Bindings

Calls block and build a runtime each. Async bindings would need a background thread in the library and
kotlinx-coroutines in the app. The result was first an enum with fields, which suits Kotlin and Swift, but mypy
cannot see the fields of UniFFI's variants and rejected the example. It is now a record with two optional parts.

## Client CPU

The target is 5 ms for a returning phone. Each figure is the median of 1,000 syncs through Python, open included,
4,320 blocks behind at 4 million, with 20 nodes on loopback. The variants ran alternately three times on a 32-core
virtual AMD EPYC at load average 66 to 90, so all figures are inflated.

| variant | three runs (ms) | gain by itself |
|---|---|---|
| first version | 7.96, 7.84, 8.05 | |
| verify an unchanged state file once, not at open, load and save | 6.64, 6.61, 6.63 | 1.3 ms |
| and curve25519-dalek's base point table, which `snow` leaves off | 6.21, 6.69, 6.28 | 0.3 ms in two runs, none in one |

I expected the 24 scalar multiplications of 8 handshakes to lead the profile. SHA-256 led it, at 17% of the
samples, because of the repeated verification. What remains: the kernel 37% (on loopback that includes the
nodes' side of each connect, and the two flushes are 6%), X25519 about 20%, Python 11% and SHA-256 8%.
The sync alone, without the open, ends at 5.0 to 5.7 ms with Python's 0.5 ms included. That misses the target on the
loaded machine, and no idle one was measured. The next gain is in the handshake.

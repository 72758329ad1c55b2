# W61: a first attempt fails after a slow write, and is mined

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An app's `storage` in Node takes 12 s for one swap. The first attempt rejects with `state`, the app pays again, and both transactions are mined.

**Cause.** The package abandons a swap after 10 s, but cannot cancel it. The send took the next read, which lacked the transaction, as final.

**Fix.** An abandoned operation fails with `TimedOut`, and after that kind a first attempt returns `unknown` with `save_error`. A call's timeout and signal now end its waits for an asynchronous storage in the same way, after 1 s of grace.
Failing every load until the swap settles was rejected: one swap that never settles would end all syncs too.

**Test.** `a first attempt whose write outlasts a timeout or a signal permits no other payment` in `node.test.ts`.

**Cost.** A write that ends over 1 s after the call's timeout gives `save_error`, although it may succeed.

## Found by testing the fix

A slow first read of a sync had counted as a suspension. The first correction hid a real freeze during that read too, so the sync ended with `deadline`.
A freeze is now a gap of over 5 s between two polls of the wait, which a timer makes while the storage is merely slow. Test: `a freeze during a sync's first read of the storage starts the sync again`.

Each wait for the storage had its own second of grace, so a call with two waits after its timeout returned 2 s late. All waits now end 1 s after the deadline or the cancellation.
Test: `a send waits for a stalled storage until 1 s after its timeout`.

## A state file that stalls

No timeout interrupts a system call on a file, so the bindings waited as long as the disk did.

| option | result |
|---|---|
| An asynchronous file storage, like the browser's | Every read would use a copy, and `list_sends` and the check before an upload need a fresh one. Not built. |
| A thread for each operation | Each needs its call's deadline, and a writer of another call can hold the lock. Not built. |
| **The bindings run each call on a thread, and watch it** | Built. After the timeout or cancellation, the caller returns once one operation has taken 10 s. The thread finishes, and restores the notices of its result. |

A send then returns `unknown` with `save_error`, and any other call a state error or its cancellation. A cancelled send is never abandoned. The first version did that, and had a limit of 850 ms: see [W90 and W91](w90-slow-write-loses-cancelled-send.md).
Tests: `test_stalled_storage.py`, in which the send index is a FIFO.

**Cost.** A thread for each call, on which the progress listener now runs. A write of over 10 s at the call's end gives `save_error`, although it may succeed.

**Open.** The Rust library still waits for the file. A binding's call is also late by a sequence of operations that each take less than 10 s, and a cancelled send or offline call waits for the file.
Expected failures: `test_cancelled_offline_call_returns`, `test_call_ends_within_1_s_of_its_timeout_or_cancellation`, `confirm_ends_within_1_s_of_its_timeout_although_the_state_file_stalls`.

A limit of 1 s for the calls that store no send was considered again, and not built. After a timeout, it fails a verified sync on a slow disk, which is W91.
After a cancellation, the abandoned thread can still take a notice. If a concurrent send stores that erasure, and the process exits before the thread has restored it, a `state_recovery` is lost, and the sends with it.
The limit needs the asynchronous file storage, in which the call itself stops waiting.

## K22 and K42

One recorded `confirm` took 32.2 s with a timeout of 30 s. `calls_end_at_their_timeouts_despite_tickets_and_stalls` finds no such delay with tickets and stalling peers, so the last write or a starved process are the likelier causes. It was not reproduced, so its expected failure shows only the first of these.
A send whose peers all stall after the handshake tries four groups for 6 s each, within its timeout. It stays so: the next group can have the one peer that answers.
A send of 16 KiB allows its first group 79 s, and so never asks the next: a stall after the upload looks like a link of 16 kbit/s, which further uploads would only slow down.
Expected failure: `large_send_asks_further_peers_if_its_first_group_stalls_after_the_handshake`.

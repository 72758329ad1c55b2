# Sends: who knows that bytes are new, and what undoes a withdrawal

**Problem.** `not_sent` permits another payment, so it must never be said of a transaction that has left. In 0.4.0 the state tried to know that, with inode stamps in its lock file,
a filter of evicted ids and a flag for lost ids. About 20 bug entries concern this, and [W24](bugs/w24-not-sent-after-deletion.md) proved that it cannot work: after a deletion, a repeat has the inputs of a new wallet.
[W44](bugs/w44-task-group-cancels-later.md) has the same shape. A late send has the inputs of a deliberate repeat, however much a binding records.

**Decision.** The app supplies what the library cannot know. `is_first_attempt` says that the bytes are new, and `resume_send` that a repeat is deliberate.

## When a first attempt is stored

Only the last option was built.

| option | result |
|---|---|
| Store first, and discard if nothing has left, as 0.4.0 did | Another process can resend it meanwhile, so it needs a discard deadline, which rests on the wall clock. A backup or an open client can revive a discarded send, and only the stamps prevented that. |
| Store it disabled, and enable it before the upload | One more write. After a kill, a listed send never leaves. |
| **Store it when a connection is ready, or at a cancellation** | A `not_sent` transaction was never in the state, so nothing can revive it. |

The price: a process that is killed before any peer is ready has stored nothing, and has sent nothing. The app must repeat after a crash anyway, because the kill can precede any first write.
And the write is now between the handshake and the upload. One send of 250 bytes on loopback took 9.0 to 10.5 ms, against 6.9 to 9.0 ms ([method](wallet-state.md)).

A wrong guess: the offer could simply wait for the write on a timer. Queries end when no exchange is busy, so no first attempt was uploaded. `QueryHandler::is_waiting` fixed that.
A blocking write in the handler would have been shorter, but a batch of sends would stall its runtime for all their flushes.

## Withdrawals

No send undoes a withdrawal, so the two commute, in any language and across processes. A generation number was rejected: a binding must read it when the app makes the request,
and a Python task that has not started runs no code. The rule deleted Python's registry of running sends, `preserve_withdrawal`, `describe_unstarted_send` and `send_with_cancellation`.
`resume_send` uses no network, so it cannot itself run seconds late. Withdrawals have their own 4,096 entries, so that sends cannot evict them.

## What was given up

The lock file was also a second copy of the withdrawals. Without it, a state that is restored while no client is open has its old sends again, as a restore of both files had in 0.4.0,
and a new client takes a deleted state for a new wallet. A withdrawal never kept a transaction from being mined, so neither permits a double payment.
An open client still detects both: the state counts its evictions and resumptions, and any other missing record is a loss.
That was a mistake, because the app was not told. The [send index](send-index.md) has since replaced the second copy.

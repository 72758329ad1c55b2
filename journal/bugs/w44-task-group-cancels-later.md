# W44: a task group cancels its send after the withdrawal (partly fixed)

Named as a lead by a model that tested the wallet and wrote none of it.

**Symptom.** A Python app cancels a task whose `TaskGroup` has just started a send, and withdraws the transaction before that task has ended. The send can then store it, and later calls resend it.

**Cause.** The group cancels its own tasks in a later iteration of the event loop. Until then the send is not cancelled, so its first write counts as a repeat, which overrides a withdrawal ([W40](w40-withdrawal-before-restoration.md)).
Before Python 3.12, `asyncio.wait_for` also has a task of its own, which was not tested.

**Fix.** Python registers each asynchronous send at its start. `withdraw_send` first calls `Cancellation.preserve_withdrawal` for that client's running sends of the transaction.
Their first write then leaves a withdrawal in place, as that of a cancelled send does. A send that is not cancelled still returns a result, `unknown` if the withdrawal precedes its write.

| sends stored after a blocking or asynchronous withdrawal, of 200 | before | after |
|---|---|---|
| started in a group that is then cancelled | 42, 0 | 0, 0 |
| started and not cancelled | 28, 26 | 0, 0 |
| created in a group that is cancelled before the send starts | 17, 0 | 22, 4 |

**Tests.** `test_withdrawal_after_the_cancellation_of_a_task_group_is_kept`, `test_withdrawal_overrides_an_earlier_send_but_not_a_later_one`, `test_repeat_ignores_the_withdrawals_of_other_transactions_and_clients`.

**Still open.** In the last row, the send starts after the call of `withdraw_send` and is not yet cancelled, so the library cannot distinguish it from a deliberate repeat. Await the cancelled task before `withdraw_send`.
Expected failure: `test_withdrawal_before_a_cancelled_task_group_starts_its_send_is_kept`.

**Rejected without a trial.** Cancelling the earlier send raises an error in a task that the app has not cancelled. Waiting for it blocks the withdrawal for up to its timeout.
Registering a send when its coroutine is created loses a repeat that is created before the withdrawal and awaited after it.

**Cost.** `Cancellation` has one more method. If `withdraw_send` fails, a running repeat of a send that was already withdrawn can stay withdrawn.

# W44: a task group cancels its send after the withdrawal (open)

Named as a lead by a model that tested the wallet and wrote none of it.

**Symptom.** A Python app cancels a task whose `TaskGroup` has just started a send, and withdraws the transaction before that task has ended. The send can then store it, and later calls resend it.

**Cause.** The group cancels its own tasks in a later iteration of the event loop. Until then the send is not cancelled, so its first write counts as a repeat, which overrides a withdrawal ([W40](w40-withdrawal-before-restoration.md)).
Before Python 3.12, `asyncio.wait_for` also has a task of its own, which was not tested.

**Not tried.** A fix must order the withdrawal after the start of the send, whether or not that is cancelled. That needs a new call in the library.

**Workaround.** Await the cancelled task before `withdraw_send`.

**Expected failure.** `test_withdrawal_after_the_cancellation_of_a_task_group_is_kept`.

# W43: Kotlin's `cancel` reached the library after a withdrawal

Found by a model that tested the wallet and wrote none of it. It is a gap in the fix of [W40](w40-withdrawal-before-restoration.md).

**Symptom.** On a dispatcher like Android's `Main.immediate`, a coroutine cancelled a send and called the blocking `withdrawSend`. 73 of 300 such sends were stored again.

**Cause.** An unconfined child coroutine requested the cancellation. Inside another unconfined coroutine, it resumes only when that one suspends.

**Fix.** A handler of `invokeOnCancellation` requests it, within `Job.cancel`. The handler is installed before the call starts.
Swift's `onCancel` and Python's `CancellingFuture` already run within the app's `cancel`.

**Test.** `checkWithdrawalAfterCancellation` in `AsyncTest.kt`.

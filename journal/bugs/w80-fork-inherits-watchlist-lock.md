# W80: a forked child deadlocks on the watchlist

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A child that is forked during a follower's call blocks for ever in `watch_payment`.

**Cause.** It inherits the watchlist's mutex locked. Unlike the state, the watched payments cannot be read from a file again.

**Fix.** `ForkSafeCell` has two copies and updates one at a time, so a child always finds one intact. A copy on each write was rejected, because watching n payments would take quadratic time.
The client's own notices and its signals had inherited locks too, and now have one for each process.

**Test.** `fork_during_an_update_inherits_the_value_before_or_after_it`.

**Cost.** The watchlist takes twice the memory, and each update runs twice.

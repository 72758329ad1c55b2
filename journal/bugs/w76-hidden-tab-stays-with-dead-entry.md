# W76: a hidden tab stayed with a dead entry

Found by a model that tested the wallet and wrote none of it.

**Symptom.** In a hidden tab, each call that tried the dead one of two entries first failed.

**Cause.** Timers run once a second there. The clock took each late timer for a pause, so no hedge or retry became due.

**Fix.** A browser's clock accepts timers that are 1 s late. It can attempt no peer, so no peer's timeout is affected.

**Test.** `a_hidden_tab_leaves_a_dead_or_hung_entry`, and in Chromium `a tab with throttled timers repeats its hello with the usual backoff, and still verifies`.
That test had asserted the fault: that such a tab sends no second hello.

# W78: a tab that is frozen during a write blocks the others

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Calls in another tab took up to 38 s, past their timeout and signal, and stored nothing.

**Cause.** A swap was one IndexedDB transaction that needed the tab's JavaScript between its read and its write, and for its automatic commit. No timeout covered a wait for the storage ([W61](w61-slow-write-permits-second-payment.md)).

**Fix.** Each transaction queues all its requests and commits at once. A swap reads first, with the number of earlier swaps, and its write fails in the database if another has followed.
IndexedDB can only assert that a key is absent, so the used numbers must stay stored. One key for each would grow without limit, and the last few would let a long-frozen tab overwrite newer states.
So they are stored as aligned ranges, one for each set bit of the count, and a write tries to add every range that contains its number.

**Test.** `a tab that stops during a swap blocks no other, and overwrites no later swap`.

**Cost.** A swap has a second transaction and about 60 small requests. A tab of 0.5.0 does not count its swaps. If it writes between the two transactions, the new tab undoes its own write.
If a third write precedes that, the old tab restores its sends and reports `state_recovery` only while it is open.

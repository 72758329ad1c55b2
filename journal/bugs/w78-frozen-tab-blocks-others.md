# W78: a tab that is frozen during a write blocks the others

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Calls in another tab took up to 38 s, past their timeout and signal, and stored nothing.

**Cause.** A swap was one IndexedDB transaction that needed the tab's JavaScript between its read and its write, and for its automatic commit. No timeout covered a wait for the storage ([W61](w61-slow-write-permits-second-payment.md)).

**Fix.** Each transaction queues all its requests and commits at once. A swap reads first, with the number of earlier swaps, and its write fails in the database if another has followed.
IndexedDB can only assert that a key is absent, so the used numbers must stay stored. One key for each would grow without limit, and the last few would let a long-frozen tab overwrite newer states.
So they are stored as aligned ranges, one for each set bit of the count, and a write tries to add every range that contains its number.

**Test.** `a tab that stops during a swap blocks no other, and overwrites no later swap`.

**Cost.** A swap has a second transaction and about 60 small requests.

## Found by testing the fix

A tab of 0.5.0 does not count its swaps. If it wrote between the two transactions, the new tab overwrote that and then undid its own write. With two old and two new tabs, a third write often came first:
160 sends gave 23 to 34 false `stateRecovery`, and lost 1 or 2 withdrawals.

IndexedDB cannot make a write depend on a value without JavaScript, and a new database version would lock the old tabs out. So each swap records the checksum of its bytes.
For 30 days after a swap has found other bytes, swaps compare inside their write, as in 0.5.0. A frozen tab can then block the others again, which costs them time and no data.
The undo remains for an old tab's first write to a state that no old tab has written for 30 days. Test: `a swap never replaces the bytes that a tab of release 0.5.0 has stored since its read`.

## Why that first write remains (W89)

Without the tab's JavaScript, the only condition of an IndexedDB write is that a key is absent. A tab of 0.5.0 changes only the value of an existing key, and leaves no trace before its first write.
So a write either compares in JavaScript, and a frozen tab blocks all others, or it can overwrite that one write until its undo. No schedule avoids both.
The second needs a tab that was loaded before the site's upgrade, has not written for 30 days or at all, and writes between another tab's two transactions. The first needs only a frozen tab.

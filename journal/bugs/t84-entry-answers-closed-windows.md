# T84: an entry's answers closed the windows of peers that the wallet could not reach

Found by a model that tested the load rules on real processes and wrote none of them. No release had it.

**Symptom.** The monitors and the entry were on the lighter side, and the wallet reached only the entry for 6 s. All 5 syncs verified the lighter tip after 4 s.

**Cause.** The fix of [L19](l19-crash-collapses-peers-behind-entries.md) let any listed node answer an attested sync's control requests. An entry can have a path of its own.

**Fix.** Only the answers of peers are controls again. Accepting those of a busy entry would leave the same wrong tip under load, and let a report of a load shorten a window.

**Test.** `an_outage_of_every_path_but_that_to_the_entry_closes_no_window`.

**Cost.** After a crash, the held syncs send their control requests to the other peers. A wallet that reaches only an entry's host still refuses for a peer with two machines: [W71](w71-entry-only-firewall.md).

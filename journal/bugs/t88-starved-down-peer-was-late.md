# T88: under load, a heavier *down* peer without CPU time was late

Found by two partition scenarios of the test suite, when they ran beside compilers. It is a variant of [T69](t69-partition-hides-heavier-chain.md).

**Symptom.** With two peers on the heavier side, 12 of 237 syncs of a burst verified the lighter side at a load average of 90, and 5 of 238 with all 21 nodes on one core.

**Cause.** A trace of those 17 syncs showed the same in each: the entry was busy, and both heavier peers had missed the 400 ms for their claims.
A claim got more time only from a machine that had said that it was busy, and a machine that does not answer cannot say so.
The guess that the wallet had counted its own pauses was wrong: its clock had stopped in each.

**Fix.** Under load, each advisory claim gets the 1.2 s for which a busy node can keep it queued. Once the sync has had a ticket, it gets the 4 s of a drawn peer's window. So does a busy entry's, which had 1.2 s. A silent marked peer gets five datagrams within 270 ms on an idle network.
Under load it keeps two behind a listed entry, and one without.

| option | why not |
|---|---|
| Five datagrams under load too, at doubling intervals; or three | Both fail `a_crash_is_contained_with_monitors`. At 6,000 syncs a second and 55 µs a packet, three take all the time of a peer that returns. |
| Two under load without a listed entry too | They take two thirds of that peer's time. The same test passed with a window of 4 s, and missed its p99 with the final ones. |
| One datagram under load, or the second after 1 s | With a window of 4 s and four scenarios on two cores, 6 and 2 syncs verified the lighter side, each in two runs. With the second after 150 ms, none did in four. A node keeps a repeated claim request four times as long. |
| 4 s under any load | In the population model, the median during a peer's outage rose from 0.9 s to 4.8 s at a quarter of the capacity. Beside compilers, `monitors-dead-peers` had a p99 of 5.7 s against its test's 4 s, with no queue. |
| Wait only after a completed connect, which shows a live kernel | Not built. Every sync would connect to the most loaded machines, and a connect costs a node as much as three syncs. |
| 4 s on an idle network too | A hung peer looks the same, and may cost less than 1 s. |

**Result.** Beside compilers or on one core, none of 2,595 syncs in 11 bursts verified the lighter side. In four runs of the old wallet at the same times, 1, 2, 0 and 4 did.

**Tests.** `a_heavier_down_peer_that_does_not_run_under_load_gives_its_tip`, `a_busy_heavier_entry_that_does_not_run_…` and `four_lost_datagrams_do_not_hide_a_heavier_down_peer`.

**Cost.** Under load, a dead marked peer or listed entry delays each sync by 1.6 s instead of 0.4 s, and one that has had a ticket by 4.4 s.
Behind idle listed entries, a peer that returns gets up to five datagrams a sync instead of two.

**Open**, as expected failures: the same pause on an idle network, and lost datagrams under load.

# L30, L31: a relay marked no claim as pending at the start of a surge

Found by a model that ran the population tests with eight seeds, and traced by another.

**Symptom.** Of a burst of 100,000 syncs a second for 2 s, seeds 1 to 8 verified 100, 60, 51, 87, 47, 99, 90 and 80%. In the third, claim requests were most of the packets from 10 s on. About an eighth of them were answered, and the traced phones all waited for the same four nodes.

**Cause.** A claim was [pending](../holds.md) for 8 s after its peer's last *reply*. A relay that has just started has none, and an idle one probes each of 20 peers every 80 s.
So a peer that the first hellos of a surge silenced for a moment looked long dead. Every sync that drew it made a full attempt, which kept it silent.

**Fix.** The 8 s count from the first request that the peer has left unanswered. Under a steady load that is the same time. Seeds 1 to 16 verify every sync of the burst.
With a power loss every 2.5 s, they verify 73% to 88% of the load meanwhile, instead of 50% to 86%. Two outages of one node can still add up to over 8 s, which is L10.

**Tests.** `a_burst_at_the_target_capacity_causes_no_collapse`, `power_loss_at_the_target_capacity_causes_no_collapse` and `the_claim_of_a_peer_that_has_never_replied_is_pending_at_first`.

**Cost.** If a peer has died since a relay last asked it, the syncs of that relay's first 8 busy seconds wait up to 8 s longer, or 4 s with monitors.

With real processes, `scripts/measure-overload EXECUTABLE overload monitors --quick` shows no difference: three alternating runs verified 55, 73 and 55%, against 71, 48 and 56% without the fix.

# T86: one lost datagram made a heavier *down* peer late, under load or after a restart

Found by a model that tested partitions on real processes and wrote none of the code.

**Symptom.** With a busy entry and 10% loss each way, 12 to 21% of the syncs verified the lighter side. So did 6 of 6 that restarted during that peer's audit and lost its next claim.
Among busy nodes, two lost claims hid an idle heavier entry in 8 of 8.

**Cause.** Under load, no advisory claim request was repeated in time. A restarted sync inherited its tip, but gave it the datagrams and the 400 ms of a peer that is probably dead.

**Fix.** Behind a listed entry, a *down* peer gets two datagrams under load too. A machine whose hello reply reports no load keeps all its repeats.
With an inherited tip, its claim request is repeated like any other, and has a round's 5 s if a machine is busy.

**Tests.** `one_lost_datagram_does_not_hide_a_heavier_down_peer_under_load`, `heavier_down_peer_is_not_taken_for_dead_after_a_restart`, `four_lost_claims_do_not_hide_an_idle_heavier_entry_among_busy_nodes`.

**Cost.** A *down* peer that the relay omits gets twice the datagrams under load.

**Later.** [T88](t88-starved-down-peer-was-late.md) gives it five datagrams on an idle network. Under load, two losses still hide it, or one without a listed entry: T69.

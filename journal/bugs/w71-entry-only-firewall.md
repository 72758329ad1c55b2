# W71, W105: a wallet that reaches only an entry's host refuses

Both were found by models that tested the wallet and wrote none of it. W71 is open.

**Symptom.** Behind a firewall that passes UDP and TCP to the entry alone, each sync that draws a peer with two machines refuses (W71).

**Cause.** Each machine needs a window, which only the peers' answers to control requests close. The floor replaces it only while no node at all has answered directly.

**A fix that was reverted.** The floor also replaced the window if that peer's claim had been relayed, and no peer had answered directly for 11 to 13 s.
An outage of the phone meets both conditions. With one of 16 s, 7 of 68 syncs verified the lighter side of a partition while they were offline, although a machine of a drawn peer was heavier (W105). Without that rule, none of 71 did.

Counting that time only between the entry's answers would exclude this outage. It was not built: an outage of the paths to the peers, or a hostile entry that knows of one, would still hide the machine, as in [T84](t84-entry-answers-closed-windows.md).

**Test.** `an_outage_after_the_relayed_claims_hides_no_heavier_machine` for W105. The expected failures of W71 are `a_sync_that_reaches_only_a_direct_entry_adopts_despite_a_peer_with_two_machines` and `cases/run EXECUTABLE W71`.

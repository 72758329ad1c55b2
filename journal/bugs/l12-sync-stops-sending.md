# L12: a sync stopped sending when all peers were marked

Found by a model that tested the network under load and wrote none of it.

**Symptom.** The monitors marked every peer, and a busy entry omitted the claims. Up to 14% of the syncs sent nothing more, and refused after 45 s on a network that had long recovered.

**Cause.** A marked peer could not be an entry, so no machine was left to ask. Under load, claims went directly only after more relay requests than one entry gets.

**Fix.** Marked peers are the last choice as entries. When no machine is left, the claims go directly, paced by the call's tokens.
The simulator's new check found two more such states: every claim had been lost once, or the only claimant of a tip was idle and had lost one round. Both are repeated now.

**Tests.** `a_sync_whose_peers_are_all_marked_and_whose_entry_fails_still_asks_them`. The simulator also fails any sync that reaches its deadline after half of it without a packet, a connection or a ticket.

**Result.** 0 of 2,428 and 2 of 2,342 syncs refused, at 10% loss. Those two were not traced.

**Cost.** None.

**A fourth state.** That check failed for 3 of 15,200 syncs. A flood had stopped the link's clock before any peer had answered, so no request was ever due for a repeat,
and the requests that test a flood went only to peers that had answered. After 2 s they now go to the asked peers in turn, one a second.
Test: `a_flood_before_the_first_claim_does_not_stop_the_requests`.

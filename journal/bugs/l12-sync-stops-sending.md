# L12: a sync stopped sending when all peers were marked

Found by a model that tested the network under load and wrote none of it.

**Symptom.** The monitors marked every peer, and a busy entry omitted the claims. Up to 14% of the syncs sent nothing more, and refused after 45 s on a network that had long recovered.

**Cause.** A marked peer could not be an entry, so no machine was left to ask. Under load, claims went directly only after more relay requests than one entry gets.

**Fix.** Marked peers are the last choice as entries. When no machine is left, the claims go directly, paced by the call's tokens.
The simulator's new check found two more such states: every claim had been lost once, or the only claimant of a tip was idle and had lost one round. Both are repeated now.

**Tests.** `a_sync_whose_peers_are_all_marked_and_whose_entry_fails_still_asks_them`. The simulator also fails any sync that reaches its deadline after half of it without a packet, a connection or a ticket.

**Result.** 0 of 2,428 and 2 of 2,342 syncs refused, at 10% loss. Those two were not traced.

**Cost.** None.

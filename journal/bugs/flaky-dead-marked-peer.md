# The checker required a whole window for a dead peer that was not drawn

Found by CI, in `no_honest_fault_makes_a_key_faulty`. It failed 1 of 42 further runs, and 1 of 16 with an older build.

**Symptom.** A sync adopted a tip that was one block lighter than that of a node whose "window was still open".

**Cause.** The scenario kills a node just after its reorg, sometimes before any other node has the blocks. The monitors mark it, and syncs ask it with the short deadline of a marked peer.
The checker held every asked peer to a drawn peer's window, although this one was dead. A scenario that always loses that reorg gave 38 violations with both builds.

**Fix.** The checker drops the unheard tip of a peer that the sync does not report as drawn, if the fault record shows that it was dead at the sync's first request to it.
This is an exemption, but no promise covers a machine that no wallet can reach. A live marked peer and a dead drawn one are checked as before.

**Test.** `unheard_peer_needs_its_window_unless_it_is_undrawn_and_dead`.

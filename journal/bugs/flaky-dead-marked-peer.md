# The checker required a whole window for a dead peer that was not drawn

Found by CI, in `no_honest_fault_makes_a_key_faulty`. It failed 1 of 42 further runs, and 1 of 16 with an older build.

**Symptom.** A sync adopted a tip that was one block lighter than that of a node whose "window was still open".

**Cause.** The scenario kills a node just after its reorg, sometimes before any other node has the blocks. The monitors mark it, and syncs ask it with the short deadline of a marked peer.
The checker held every asked peer to a drawn peer's window, although this one was dead. A scenario that always loses that reorg gave 38 violations with both builds.

**Fix.** The checker drops a peer's unheard tip if the records show that it was dead at the sync's first request to it, and that most monitors had marked it. The sync's report of it as drawn brings the duty back.
This is an exemption, but no promise covers a machine that no wallet can reach. It also applies if that peer starts again during the sync, and sends nothing.

A first version needed no mark. Another model showed that it took the client's word for the draw, and proposed the marks and the margin after the kill. It would also exclude a start during the sync, which the failed runs had.

**Test.** `unheard_peer_needs_its_window_unless_it_is_marked_and_dead`.

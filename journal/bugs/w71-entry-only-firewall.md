# W71: a wallet that reached only an entry's host refused

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Behind a firewall that passed UDP and TCP to the entry alone, each sync that drew a peer with two machines refused.

**Cause.** Each machine needs a window, which only the peers' answers to control requests close. The floor replaced it only while no node at all had answered directly.

**Fix.** It also does so if only the peers are silent, with two further conditions: that peer's claim has been relayed, and 11 to 13 s have passed.
Without the first, an entry could hide a peer during an outage, as in [T84](t84-entry-answers-closed-windows.md). No wallet can tell this firewall from an outage, so the second leaves slack. Such a sync takes about 13 s, and one with an unmarked dead peer still refuses.

**Test.** `a_sync_that_reaches_only_a_direct_entry_adopts_despite_a_peer_with_two_machines`, and for the slack `an_outage_of_the_paths_to_the_peers_hides_no_heavier_machine_behind_a_relayed_one`.

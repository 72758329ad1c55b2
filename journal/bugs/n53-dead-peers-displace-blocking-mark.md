# N53: dead peers displace the mark of a peer that blocks syncs

Found by a model that tested the monitors and wrote none of them.

**Symptom.** Nine peers of 24 were dead, and one was unready and had not heard the network's tip. A wallet excludes nine, and the monitors named the unready one last if its key was the highest. Every sync refused.

**Cause.** Only unserved tips counted as blocking, although an unheard tip and an unserved fork block too. And a peer that lies only to wallets counted as recovered 2 s after its complaint, because its exclusion ends the complaints. So it also came after the dead ones.

**Fix.** Each cause has an impact: refusal, possible refusal, delay, or only a replacement, for a drained peer. A mark for an offence that probes cannot see stays urgent until it ends.
A complaint raises the rank of a milder mark, because a peer could otherwise be drained for the probes and block wallets from the last rank.

**Cost.** Beyond two fifths of the list, more dead peers are drawn, which delays syncs by a window.

**Tests.** `peer_that_is_drained_for_probes_and_blocks_wallets_is_named_before_dead_ones`, `peers_that_make_wallets_refuse_are_named_before_dead_ones` and `stallers_are_named_before_dead_peers_even_if_only_complaints_have_shown_them`.

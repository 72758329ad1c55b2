# T73: a staller that names a block just over k deep is never marked

Found by a model that tested the monitors and wrote none of them.

**Symptom.** One peer of 24 claimed an invented tip with the honest work, named only the honest block k + 1 deep, and served nothing. A third of the syncs refused, and all monitors called it healthy.

**Cause.** A wallet takes a claim as near if it names one of the winner's last k blocks. A monitor took it as near if it named any block that had been among its last k within a minute.

**Fix.** A monitor keeps the suffix of each recent tip, and applies the verifier's rule to the tips that it has had since the claim can have been signed.
A wallet's winner can be newer than all of those, so the block k deep would have been the next evasion. An invented tip must therefore stay near after k / 3 further blocks.
An honest fork up to k / 3 deep does, by its higher aligned ancestor. A tip that the monitor has validated needs no margin, and is tolerated for 4 s after a reorg, no longer for a minute.

**What remains.** A wallet whose winner is over k / 3 blocks newer than its complaint's challenge can be blocked by a claim that marks nobody.

**Cost.** An honest peer on an unseen fork that is between k / 3 and k deep can be `other_chain` instead of healthy or `behind`. A monitor keeps about 1 KB for each tip of the last minute.

**Tests.** `invented_tip_is_marked_unless_it_is_near_for_every_wallet` and `abandoned_tip_is_harmless_only_while_an_honest_peer_may_still_have_it`.

# A partition's test required a check that its syncs do not need

Found by CI, in one of three runs: `no_lighter_tip_wins_with_most_monitors_on_the_heavier_side_and_the_entries_on_the_lighter` had no violation, but no check of the floor either.

**Cause.** Every scenario with monitors had to check the floor at least once, which needs an attested sync. If no entry is on the side of most monitors, a sync is attested only by chance.

**Fix.** The two such positions no longer need that check. A violation of the floor still fails them, as does any lighter tip. [Another model has confirmed that](../answering-nodes.md#the-floor-where-no-entry-can-attest).

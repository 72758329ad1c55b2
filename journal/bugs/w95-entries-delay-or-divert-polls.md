# W95, W96: dead entries delayed a follower, and a stale machine sent its polls to the peers

Found by a model that tested the wallet and wrote none of it.

**W95.** With three dead listed entries, a follower reported a tip up to 24 s after an outage's end. Each dead entry cost a whole interval, and each sync forgot which were dead.

| rule | slowest of 43 outages, in the virtual network | over 10 s |
|---|---|---|
| Every second poll after a miss goes to a peer | 18.3 s (1 run) | 9 |
| A missed poll is repeated at once, at a peer after two entries | 14.5 s (1 run) | 5 |
| The same, but after one entry during an outage | 14.6 s (50 runs) | 2.5 on average |

The promise is 10 s. An interval, two silent entries and a sync without a live entry exceeded it. Going to a peer after the first entry would send polls to the peers whenever one of several entries is dead.
A poll is now [hedged](../carriers.md) after 1 s, and its sync asks only one of the entries that have missed it.
Tests: `follower_with_dead_entries_reports_a_new_tip_within_10_s_of_the_end_of_a_short_outage`, `dead_entries_delay_the_recovery_from_an_outage_by_at_most_one_interval`. Cost: a poll that finds only silent entries takes up to three requests.

**Open.** The test had been narrowed to outages of 1 s, which hid this: 22 of 8,600 outages of the 43 lengths exceed 10 s, and the slowest of any length took 12.1 s.
Such an outage ends in the last 4 s of a periodic sync, which is then undecided. If no peer has answered it, the next poll waits for `retry_after` and a dead entry.
Otherwise the next sync starts up to 5 s later, and takes over 4 s, because no poll has shown it the dead entries.
Expected failure: `follower_with_dead_entries_reports_a_new_tip_within_10_s_of_the_end_of_an_outage`.

**W96.** One stale machine of four behind an entry's name sent half of all polls to the peers, because one stale answer excluded the name until the next sync. It is now excluded only until the next poll of a peer.
Test: `stale_answer_of_an_entry_sends_only_one_poll_to_the_peers`. Cost: if an only entry is wholly stale, every second poll is useless.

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
Test: `follower_with_dead_entries_reports_a_new_tip_within_10_s_of_the_end_of_an_outage`. Cost: a poll that finds only silent entries takes up to three requests.

**W96.** One stale machine of four behind an entry's name sent half of all polls to the peers, because one stale answer excluded the name until the next sync. It is now excluded only until the next poll of a peer.
Test: `stale_answer_of_an_entry_sends_only_one_poll_to_the_peers`. Cost: if an only entry is wholly stale, every second poll is useless.

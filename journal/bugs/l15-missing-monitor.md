# L15: a missing monitor doubles a sync's bytes, and moves downloads to the peers

Found by a model that tested the network under load and wrote none of it. The report had no case.

**Symptom.** A dead monitor alone costs nothing once the relays have timed it out: on a devnet of 0.5.0, 7,452 bytes for each sync against 7,388. The fault needs a mark that only one of the two others makes.
Every simulated sync then read 3,456 bytes more, and the peers served its update although entries were listed.

**Cause.** A hostile relay can omit the monitor that completes a mark, so the sync asked seven more relays for it. Five were peers, whose hello replies made them entries, and the update was requested from the entry with the lowest index.

**Fix.** The sync asks the omitted monitor itself, twice, beside up to two further relays. Those are listed entries if its own is one. If the monitor is silent for 400 ms or 3 round trips, no relay is to blame, and the sync draws.
Under load it does not, because an overloaded monitor would get a hello from every wallet; it asks two further machines, as before. The update now goes to a listed entry first.

| 100 ms, one dead monitor, one disputed mark | before | now |
|---|---|---|
| added bytes, with 0; 1; 4 listed entries | 3,456 each | 826; -226; 826 |
| datagrams to peers, with 1; 4 listed entries | 16; 12 | 0; 0 |

A first version repeated the request as an ordinary hedge, and took 1.5 s instead of 0.8 s.

**Cost.** A wallet with no route to a live monitor asks three relays instead of eight. If all three hide that monitor, and another monitor withholds the same mark, it can draw a staller.

**Open.** The same report says that a dead replica costs each new phone that draws it 4.7 s. That is its window, and is unchanged.

**Tests.** `a_dead_monitor_and_a_disputed_mark_leave_the_download_at_the_entries_and_add_few_bytes`, the same `..._at_a_busy_entry`, and `hostile_listed_entries_cannot_hide_the_monitor_that_completes_a_mark`.

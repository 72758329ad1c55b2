# L34: a list that removed a peer sent every old wallet to it

Found by a model that measured [single events](../single-events.md) under load.

**Symptom.** With entries and no monitors, 6,304 syncs refused. The removed peer got 9.5 times its limit of packets, and the others over twice.

**Cause.** A loaded sync without monitors draws from its old list, and an entry stopped relaying the peer when it adopted the new one. Two fifths of the syncs made a full attempt.

| option | verdict |
|---|---|
| The sync fetches the list before it attempts an omitted peer | Not built. A new list is drawn afresh, so an entry that omits the honest peer would end that peer's window early. |
| Relays keep the delisted peers | Chosen. The claims are signed, so it needs no trust. |

**Fix.** A relay keeps up to 64 delisted peers, and asks one only when a wallet names it. It gets no probe and no priority, and counts in no metric.

**Tests.** `a_new_list_is_contained_with_entries`, `the_active_list_adds_its_peers_to_those_that_wallets_with_earlier_lists_draw` and `a_delisted_peer_that_stops_counts_in_no_metric`.
The second replaces a test that required the omission.

**Open.** A relay forgets them when it restarts, unless its network file lists them. A delisted peer that has stopped is a dead one: L10.

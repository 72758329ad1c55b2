# L34: a list that removed a peer sent every old wallet to it (fixed behind busy entries)

Found by a model that measured [single events](../single-events.md) under load.

**Symptom.** With entries and no monitors, 6,304 syncs refused. The removed peer got 9.5 times its limit of packets, and the others over twice.

**Cause.** A loaded sync without monitors draws from its old list, and an entry stopped relaying the peer when it adopted the new one. Two fifths of the syncs made a full attempt.

| option | verdict |
|---|---|
| The sync fetches the list before it attempts an omitted peer | Not built. A new list is drawn afresh, so an entry that omits the honest peer would end that peer's window early. |
| Relays keep the delisted peers | Chosen. The claims are signed, so it needs no trust. |

**Fix.** A relay keeps up to 64 delisted peers, and asks one only when a wallet names it. It gets no probe and no priority, and counts in no metric.

**Result.** `scripts/measure-overload EXECUTABLE events entries --quick --events list`, one run each:

| hellos a second at an entry machine; the load that this stands for | refusals before | after | the busiest peer's packets, of its limit: before; after |
|---|---|---|---|
| 161; 67,000 | 9,300 | **0** | 1,812%; 49% |
| 115; 48,000 | 6,676 | 6,433 | 1,133%; 577% |
| 76; 32,000 | not run | 4,837 | not run; 821% |

**Tests.** `a_new_list_is_contained_with_entries`, `the_active_list_adds_its_peers_to_those_that_wallets_with_earlier_lists_draw` and `a_delisted_peer_that_stops_counts_in_no_metric`.
The second replaces a test that required the omission.

**Open.** The lower loads show a second cause, which the population model hides because its entries are always busy. An entry says that it is busy from about 100 hellos a second on.
Behind any other, a wallet fetches the list before its draw, and first sends hellos to 8 peers for their versions. `list_of_an_idle_listed_entry_causes_no_request_to_a_peer` is the expected failure.
That step cannot simply be left out: a wallet whose old peers are all gone needs it. Relayed claims could bring the versions.

A relay forgets the delisted peers when it restarts, unless its network file lists them. A delisted peer that has stopped is a dead one: L10.

# L55: the connections for a new list collapsed the entries

Found by a model that ran the `list` event on separate machines.

**Symptom.** With 32 one-core entries at 1,000 syncs/s each, 55% busy, a new list cut the goodput to a fifth for as long as the load lasted.

**Cause.** After [L11](l11-new-list-collapses-network.md), each phone still made one Noise connection, of which a core serves 350 to 500 a second. The gate cannot refuse a SYN.
The phones repeated theirs, up to 12,000 a second at one entry, and then went to the peers.

**Fix.** A query by datagram carries the list, which is signed and needs no authenticated carrier. The gate admits and counts it like any query. It applies if the wallet's list has roles or the source is busy.

| case | rule | reason |
|---|---|---|
| No reply | No full attempt for 1.2 s after the start or a wait | A full attempt connects with its third datagram, and the hello is the first. |
| Unusable body | The same machine is asked by TCP | A forged datagram must not make a peer with a higher version count as asked. |
| A listed entry that has claimed no version sends an older list, or none | No connection | All phones would connect while the entry lags. |
| `unavailable` | TCP, with the same cookie | An entry of 0.5.0 would otherwise cost the phone its admission. |

**Result.** The simulated event with monitors and entries, at 32,000 syncs/s, now meets its targets.

**Tests.** `a_new_list_is_contained_with_monitors_and_entries`, `new_list_is_downloaded_once_with_monitors_or_under_load`, `list_comes_by_tcp_if_its_datagrams_are_unavailable_lost_corrupt_or_replayed`
and `listed_entry_gets_no_connection_while_it_lacks_the_list_or_defers_the_download`.

**Cost.** A node of 0.5.0 takes up to two more round trips. The timeout of a source that answers hellos and withholds the list starts up to 2 s later.

**Open.** TCP remains for a body above 37,792 bytes, after a failed call, for the slow download after a peer's failure, and on an idle network without roles.

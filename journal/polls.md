# Where polls and confirmations go

**Problem.** No node admits a poll, and a follower polled only the peers on its tip. A confirmation asked such a peer first. Both also ignored the listed entries, which exist to keep wallets away from the peers.
The figures are the polls of 10 followers in 45 s each, at an interval of 1 s, in the virtual network.

| situation | before | what the tests now require |
|---|---|---|
| One peer of 8 has the winner of a short fork | 493 of 493 at that peer | under a quarter there |
| Two listed entries | 497 at the peers, none at the entries | none at the peers, also with one dead entry |

| option for polls | result |
|---|---|
| A hello, which a node admits | Not built. Every poll would take a sync's position in the calendar, although it costs a fraction of one. |
| The entry of the last sync | Not built. One stale or hostile machine would hide each block for a minute. |
| **A random listed entry, or else a random peer near the tip** | Built. The load is even whatever the tips are, and each busy answer still doubles the interval. |

A machine that misses a poll is avoided until the next sync, and an entry that is behind the verified tip until the next poll of a peer. A poll is [hedged](carriers.md) after 1 s: to a peer after two entries, or after one during an outage, because all entries may be dead ([W95 and W96](bugs/w95-entries-delay-or-divert-polls.md)).

**Confirmations.** A listed entry that has admitted the call is asked for proofs first. A stable payment and a stored block then need no peer. Its denials count for nothing, and the search does not wait for it.
Without listed entries, the entry is normally the first drawn peer already.

**Lists.** Entries pull a new list up to 10 s after the peers have it. Meanwhile every phone saw the version in the relayed claims, and downloaded the list from a peer. A load test thus raised the peers from 1,300 to 24,000 packets a second.
After a verified sync, a listed entry is now the only source, until 60 s after the first failure of one. Entries that withhold a list thus delay it by one call or a minute. Without state, going to the peers in one call of 16 would bound neither the load nor that delay.
Test: `listed_entry_that_lacks_a_new_list_sends_no_wallet_to_the_peers_for_a_minute`.

**Sends stay with 8 random peers**, because any one machine can drop a transaction. Their draw ignores tips, so no event concentrates them, and each peer can defer them with a ticket.

**Cost.** Entries get the polls, and learn the ids of confirmations. A recent or absent payment takes one more connection and two or three more round trips. A polled entry's tip is advisory, whereas a polled peer is drawn.
An only entry that repeats the verified tip hides a new block until the next sync, a minute at most.

**Not measured:** these rules on nodes with limited links. A reorg still sends each wallet with an orphaned payment to all its drawn peers.

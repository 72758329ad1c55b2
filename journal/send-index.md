# The send index: how a new client notices a lost state

**Problem.** A client that opens a deleted or restored state cannot tell that from the state alone. It then resends withdrawn transactions, and never resends lost ones ([W65](bugs/w65-restored-state-unreported.md)).
Some record must exist outside the state, and iOS permits no lock to keep the two consistent.

| option | result |
|---|---|
| Inode stamps, as in 0.4.0 | A harmless copy looks like a restore, a stamp needs a provisional twin during each write, and a browser has none. |
| A counter in a second file | It detects a restore, but cannot keep the withdrawals. |
| A second copy of the sends | Up to 2 MiB more for each send, and a deleted wallet would keep its transactions. |
| **The ids of the sends and withdrawals in a second file** | Built. 32 bytes for each. |

A writer stores the state and then the index, each by compare-and-swap. A reader loads the index and then the state. So the index is never ahead of an intact state, whoever is killed or suspended, and a missing, corrupt or old index is only replaced.
The comparison is the one that an open client already made with its last contents.

That comparison explained missing records by a count of removals, which a backup of another history can exceed. An id for each history would not help, because two backups of one wallet diverge too.
So the state lists up to 2,048 of its last removed ids, and only removals beyond those are explained by their count.

| place of that list | result |
|---|---|
| A format 6 | Built first. An open client of 0.5.0 then missed withdrawals and transmitted, and a new one refused the state. |
| Only the index | A restored state needs the list of its own history. |
| **Among the withdrawals of format 5, as ids with a marker** | Built. Each has its position in the count, so that the removals of 0.5.0, which has no list, can be interleaved. |

Release 0.5.0 evicts those ids first when it withdraws from a full list, and then only the count remains.

A wrong guess: the lost ids could be recorded as removals, so that the recovered state agrees with the old index at once. An open client that still has their bytes would then no longer restore them.

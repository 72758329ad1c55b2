# Recording and checking a run

## Problem

The promises relate what clients received to what nodes had saved at that moment. A record must hold both, at
33,000 syncs a second from many machines, and the checker must not repeat the client's own reasoning.

## What to record

| option | bytes per sync | verdict |
|---|---|---|
| every reply's header hashes in the sync's line | about 14,000 (172 headers at 80 bytes; computed, not built) | 460 MB/s at the goal, and every header is hashed twice |
| outcomes only | about 300 (estimated) | cannot show a mixed-fork proof, unless the client noticed it |
| each distinct reply once, named by a digest of its bytes | 1,640, of which about 1,300 are the sync's line | chosen |

Replies are slices of one cached proof per tip, so they repeat. Only a new reply is decoded for the record. The
measurement is `superblock load --rate 1000 --duration 10s` on 20 nodes with 4 million blocks: 9,983 syncs,
16.4 MB, checked in 0.15 s. The checker streams the syncs in a second pass, so its memory does not grow with
their number.

Node events come from the node's ordinary JSON log. A separate event file was planned first and dropped: the log
already precedes each publication, and this way any operator's log can be checked.

The checker needs ancestry, but not 4 million hashes. A history carries the earlier chain only at the heights
that its replies name, plus a parent link for each new block. It can therefore be checked after the nodes'
directories are gone. A missing link counts as `unchecked`, never as a pass, and every shipped scenario requires
that count to be 0.

## Does it catch anything?

Unit tests plant faults in a record. To test the whole path, four faults were also planted in the product, one at
a time, and a shipped scenario was run at 4 million blocks.

| planted in the product | scenario | result |
|---|---|---|
| later requests of a connection read the newest snapshot | `reorg-burst`, first version | **not caught** |
| the same | `reorg-burst`, as shipped | 1,320 and 1,352 `single_chain_proof` violations in two runs; 196 at a tenth of the load |
| the acknowledgement is logged 20 ms before the write | `restarts` | 1 `saved_blocks_survive` violation in 42 restarts |
| the client adopts the tip with the most peers | `superblock-fork` | 471 `no_lighter_tip` and 460 `tip_near_honest_peer` violations |
| a node is ready as soon as it has a peer | `disk-recovery` | 4 `ready_after_catch_up` violations |

The miss was the scenario's fault. Its report showed over 1,000 syncs overlapping the reorg, which looked like
enough. But a mixed proof needs the reorg to fall between a connection's claim and its next request, and no
connection of the burst was in that state when the reorg arrived. A steady stream of new phones on a 600 ms link
keeps about 60 syncs there at any instant.

A killed process keeps its page cache, so the early acknowledgement is caught only when the kill falls inside the
20 ms. The store's crash tests and runs with real power loss cover a missing flush.

## Revalidating the disks

Validating 20 directories from genesis took about 180 of a scenario's 200 CPU seconds, although they share their
sealed files. The inspector now validates the first directory and compares the others' bytes with it.

## A check that was wrong

The first checker required a ready peer to claim the adopted tip itself. The run with 212 power losses gave 680
violations of that, and four runs with mixed hostile nodes, partitions and restarts gave 16 to 51 each. The client
adopts a syncing node's heavier tip when a ready peer's chain has the block k deep; adopting the ready peer's lighter tip
would break the main promise. The check now tests that rule on the recorded block tree.
All five records pass it with nothing unchecked.

In those four runs 8% to 18% of the syncs refused, mostly with `silent_higher_claim` while honest nodes were down and
fewer than 8 peers could complete.

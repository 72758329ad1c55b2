# When a miner may extend an old tip

## Problem

A miner with an old tip fills the gap with cheap blocks within seconds, and so outmines any blocks that it lacks. The rules of [0.5.0](readiness-by-proof.md#an-old-disk) failed in both directions.
A miner that knew no peer, or that two new nodes followed, reversed a stable payment ([N49](bugs/n49-restored-miner-without-peers.md)). And one dead node of three stopped it for ever ([N58](bugs/n58-dead-node-stops-miner.md)).

The two conflict. With its own vote, a restored miner and one lagging node are a majority of three, which 0.5.0 had excluded. And a new node that has copied the miner's chain answers a poll exactly like one that has followed the network.

## Decision

The miner asks whether its disk is known to be old. `restore` leaves the empty file `node.restored`, which the node deletes once it is ready with a recent tip.

| miner with an old tip | needs, or else `trusted_tip` | with one dead node of three |
|---|---|---|
| restored, or has lacked over k old blocks | every address of every voter | waits for the operator, who has just run `restore` |
| not restored | over half of the voters, itself included if listed, and 60 s for the rest | mines after 64 s |
| without known peers | the blocks of a peer that was ready, with more work, when it dialed, and every peer which that one knows | |

## Options

These were compared by argument, and against the cases of both bugs.

| option | why not |
|---|---|
| Every miner counts its own vote. | A restored miner, one lagging node and 60 s of partition would reverse a payment that 0.5.0 kept. |
| A miner votes only if its directory shows that it has run there. | A new network's miner has a fresh copy of the history, so one dead node would stop its first start. |
| Discount a voter that was seen with less work. | A new node downloads 20,000 blocks between two polls, and a restart of the miner forgets it. Inbound connections show it in time, but have no key, so anybody could discount every voter. |
| A peer states where it got its tip. | It needs a new message, and nodes of 0.4.0 and 0.5.0 would state nothing. |
| Listen for longer than 4 s. | The link can be down for longer still. |
| Without known peers, only `trusted_tip`. | A miner that lost its disk, and whose followers bring the blocks at once, would wait although it has caught up. Tried for restored miners: in `restored_miner_without_peers_reverses_payment` the wallet then got `unknown` for its payment. |
| Any newer blocks release such a miner. | A new node with a slightly later copy of the history would. It is not ready before it meets the miner. |
| Wait only after `restore`. | A lone miner that is installed again from the original history would still reverse payments. |

## A directory that is not the last run's

`trusted_tip` states a fact about one moment, and the configuration outlasts it. Ignoring it after a known loss failed, because a lost disk keeps no record. So the proof is reversed: `last-start.json` must show
that the value is newer than the directory. No backup has that file, and a copy fails its check of its own file's creation time.

| option | why not |
|---|---|
| A value with a time, which expires. | It would cover snapshots too, but changes the setting's format, and rests on a clock that a restored machine may lack. |
| Only a reload sets it. | `--trusted-tip` could never be used. |
| Detect a copy by the inode number. | Some file systems change it at each mount, and one dead node would again stop every miner there. |
| Use the creation time of `chain.lock`. | Tried: `rsync` and `cp` over the directory keep it, and the file's removal changes it. |
| Use a file's change time. | `chown -R`, and Kubernetes' `fsGroup` at a mount, change it. |
| Take the witness's peers from its gossip. | That omits the addresses that fail, which are the ones that matter. |

## What no rule can separate

Each row has two histories with the same files, messages and clock readings. The first must mine, and the second must not.

| first | second | the miner |
|---|---|---|
| A new network's miner has no chain. Node 1 has the history, and node 2 is dead. | The miner and node 2 have run without node 1. The miner loses its disk, and node 2 is cut off. | waits (N68) |
| The same, and the miner has the history. | The same, and the miner is installed again from the history. | mines after 60 s (N49), or one dead node would stop it (N58) |
| A miner restarts after a long outage, beside one dead node of three. | Its disk is a snapshot from that restart. | mines after 60 s (N49) |
| A lone miner's clock steps ahead. | Its machine resumes from a snapshot, and has lost the blocks of followers that joined later. | waits (N68) |

A witness may know only nodes that lag like itself. A hostile peer needs none of this: it can mine the gap itself.

# How a miner learns of a chain that its peer still downloads

## Problem

A node announces a heavier fork only once it has stored it, which takes minutes with full blocks on a slow link. A miner beside it [overtook the fork](bugs/n50-unready-miner-overtakes.md) meanwhile.
The peer's word cannot stop a miner that has a supporter, or one hostile peer would stop all miners.

## Decision

The downloading node keeps the headers that it has released for their bodies, for the heaviest chain and [one other](bugs/n78-lead-change-ends-header-sharing.md). A miner asks each peer that is behind once a second, and validates the headers after the fork point.
A header has 7 to 39 bytes, and a full block 262,144, so the proof is far ahead of the download.

The peer's progress stays unproved. That of a listed peer or seed, and [no other's](bugs/n83-headers-alone-stop-miner.md), counts for 5 minutes for each block of the fork, which is as long as a peer that sends the blocks slowly can stop a miner anyway.

The first version failed 15 of 24 parallel runs of its test. The peer had stored a part of the fork, and reorganized to the miner's chain, which was still heavier.
Its headers then had no stored parent, and its download could only fail at the commit. Both now end with that reorg, and start again at the fork point.

## Options

These were compared by argument.

| option | why not |
|---|---|
| Forward the audit to the peer's source. | An inbound source has no key or address to audit. Each answer would cross the slow link, and hold up the peer's other responses. |
| Name the source, so that the miner dials it. | In a partition, the miner cannot reach it. |
| Announce the pending tip, and let the miner's downloads fetch it. | Requests without a hash would have two meanings. Each download would fail at its first body, and repeat the headers. |
| Keep the headers for each download. | Many inbound peers would divide the memory, until no proof fits. |
| Count a peer's progress with the miner's own marks of the highest block. | One report of a high block would make the miner's real download count as repeated. This was rejected before it was written. |
| Pass on a chain that a miner has from a peer. | The first draft did. Two miners would have renewed each other's proof and progress without end. |
| Let every node validate and pass on the headers. | It would reach miners that are several hops away, but needs the headers for each peer before they have proved anything. Not tried. |

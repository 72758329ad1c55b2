# N50: a miner overtook the heavier chain that it was downloading

Found by a model that tested partitions and wrote none of the node.

**Symptom.** After a partition, the heavier side's blocks arrived more slowly than the other side's miner mined. It overtook them, and a payment with over 130 confirmations was reorged.
Case: `unready_miner_reverses_stable_payment`.

**Cause.** A running miner continued on purpose while a proved chain kept its node unready, so that a peer which repeats blocks could not stop it.

**Fix.** Every miner stops for a proved chain. It continues only after 5 minutes in which neither a new header nor a new block has arrived, which still bounds that peer.

**The same mistake elsewhere.** Three more ways to overtake stable blocks were closed, all found by reading:

- The 5 minutes ran during the download of an audited fork's headers.
- A fork counted as deep only by the local chain. One that replaces 20 blocks with 45 has stable blocks of its own, and leads by fewer than k.
- A fork that became deep after its headers were validated was never recorded.

**Tests.** `ready_miner_names_a_deep_fork_and_mines_nothing_during_its_download_and_is_then_ready_on_it`, `distant_chain_stops_any_miner_until_its_download_has_stalled`,
`miner_waits_while_new_headers_of_an_audited_fork_arrive`, `ready_node_becomes_unready_for_an_inbound_fork_that_has_stable_blocks_of_its_own`, `fork_that_becomes_deep_during_its_download_ends_readiness`.

**Cost.** A peer that really has a heavier deep fork can stop the miners while it sends one new block every 3 minutes. One with 80% of such a fork's work can stop them for 3 minutes a day. An unproved claim stops no running miner.

**A lighter chain first.** A model that tested this fix let a miner download the lighter side first. The heavier fork's blocks then had less work than the highest block so far, so they counted as repeated, and the miner
resumed after 5 minutes. Deep forks now have their own mark, which is cleared once such a fork is stored. Test: `miner_waits_for_the_new_blocks_of_a_fork_after_it_has_downloaded_a_lighter_chain`.

## Peers that still download

A model that tested this fix found it again for a miner that reaches only nodes which are still downloading the heavier chain. They serve only their stored tip, so no proof reached the miner.
Their status is the same during a catch-up, a drain and a disk fault, so a miner that stopped for it would stop for each drained follower.

**Fix.** A miner asks each outbound peer that is behind, once a second, for the proved work of the chain that it downloads. The peer names it for as long as its own miner would stop, so repeated blocks
still stop nobody for over 5 minutes. The miner is unready while a listed peer names more work than its tip, and no outbound peer supports that tip.

| option | why not |
|---|---|
| Read the known tips that the peer names to wallets. | Repeated blocks renew them without end. |
| Stop for any listed peer's answer. | It is unproved, so one hostile peer would stop every miner. |
| Stop for most outbound peers' answers. | With 7 hostile peers of 24, 2% of the draws of 8 have a hostile majority. |
| Forward the audit to the peer's source, or serve the validated headers. | It needs a second chain in the responder. It was added later, as the next section describes. |

**Tests.** `miner_mines_nothing_while_its_only_peer_downloads_a_heavier_fork`, `miner_stops_while_all_its_peers_catch_up_with_another_chain`.

**Cost.** A hostile listed peer stops a miner whose other outbound peers are all dead, drained or catching up.

## One supporter

That report is unproved, so one supporter that reached no node of the heavier side kept the miner going.

**Fix.** A node keeps the validated headers of the heaviest chain that it downloads, and a miner validates them, from any peer. [The options](../pending-headers.md) have the reasons.

**Tests.** `miner_with_a_supporter_mines_nothing_while_another_peer_downloads_a_heavier_fork` timed out without it. `miner_stops_while_one_peer_catches_up_with_another_chain_and_one_supports_its_tip`,
`false_progress_of_a_peer_stops_a_miner_for_one_delay_per_block`.

**Cost.** Up to 24 MiB at the downloading node, and one copy of the headers for each such peer of a miner.

**Still open.** The miner learns nothing from a node that is not its peer, runs 0.5.0, or has only an audit so far. Nor from one that needs over 2^18 unstored headers to exceed the miner's work.
Expected failure: `miner_with_a_supporter_stops_before_its_peer_has_the_headers_of_a_heavier_chain`.

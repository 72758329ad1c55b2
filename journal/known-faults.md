# Faults that similar systems shipped

Each has a regression test here. `cargo test --workspace NAME` runs one.

| fault | tests |
|---|---|
| No puzzle check, or interlinks not bound to the header | `an_unsolved_puzzle_in_the_proof_is_rejected`, `an_interlink_that_drops_a_superblock_is_rejected` |
| The first proof is kept, or height decides | `the_first_answers_do_not_decide_before_the_window_closes`, `work_decides_and_not_height` |
| Floating-point levels | `levels_change_exactly_at_the_boundary_hashes` |
| An old tip proved with the new chain's nodes | `a_connection_answers_pipelined_requests_from_its_first_snapshot`, `burst_during_a_reorg_gets_consistent_proofs` |
| One HTTP reply from two forks | `no_http_reply_combines_two_forks` |
| A reorg across a restart or below the stored suffix | `reorg_of_any_depth_across_a_restart_is_reported_once` |
| A torn write, or a crash after a reorg | `crash_at_every_operation_leaves_the_old_or_the_new_chain` |
| A superblock at a storage or merge boundary | `proofs_match_and_merge_across_random_extensions_and_reorgs`, `random_reorgs_match_the_reference_and_preserve_old_views` |
| Header floods and peer-supplied counts | `low_work_header_flood_writes_nothing`, `the_client_reads_from_a_connection_only_what_it_requested` |
| A slow link or a wrong clock blames honest peers | `slow_link_blames_no_peer`, `wrong_clock_blames_no_peer_and_adopts_no_fork` |
| An old tip returned without an error | `stored_tip_is_never_returned_without_peers`, `follower_reports_new_tips_reorgs_outages_and_a_frozen_network` |
| Dead sockets after a resume | `dead_sockets_are_replaced_after_a_suspension_or_a_network_change` |

## Leads from a reading of cafbdbea

A model that wrote none of the code suspects this. It has not been reproduced.

- A forged datagram with an old list from a listed entry's address counts as that entry's failure, and delays a new list by a minute.

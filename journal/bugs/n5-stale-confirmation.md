# N5: stale nodes confirmed each other

Found by a model that tested the node and wrote none of it. Another found that the first fix was not enough.

**Symptom.** Two nodes on one slow link became ready while behind, and mined, in 8 of 9 runs. After the first fix they still did at 10 Mbit/s or less,
or after an outage of 13 s. Cases: `two_stale_nodes_ready_while_behind`, `stale_nodes_ready_on_slow_link`.

**Cause.** A seed's claim expired after 5 s without a commit of over k blocks. The first fix renewed it for 12 s with each newly staged block, but repeated downloads
([N7](n7-repeated-downloads.md)) and outages left longer gaps. One stale seed then also kept the node ready.

**Fix.**
- Once a seed's validated headers show more work, seeds' claims last until 12 s after the last newly staged block. A repeated download is no progress.
- For 60 s after that block, only a ready peer can confirm the lighter tip, also if the seed is disconnected.
- The same holds before any proof, until 60 s after the last new header, while most seeds claim more work. A third test had found the gap at 500 kbit/s.
  Test: `settled_peers_do_not_confirm_an_outvoted_tip_while_headers_arrive`.
- The commit that ends the second pass of a deep fork renews the claims, if the chain continues.
- A node whose last records are unreadable withdraws its announced readiness.
- A node is never ready while validated headers lead its tip by over k blocks and most seeds claim more work. A minority must not suffice: by withholding the
  bodies it would stop the miners for good.

**Tests.** `stale_seed_does_not_confirm_a_node_during_a_slow_download`, `stale_seed_does_not_confirm_the_first_heavier_prefix_of_a_deep_fork`,
`node_that_cannot_read_its_last_headers_withdraws_its_announced_readiness` and `ready_stale_seed_does_not_confirm_a_node_that_is_far_behind_most_seeds` failed before their fixes.
`repeated_blocks_of_a_heavier_chain_renew_the_claim_of_a_seed_for_a_bounded_time` and `settled_peers_confirm_a_tip_below_proven_work_only_after_the_minority_timeout` test the bounds.

**Cost.** A seed that withholds the bodies of a heavier chain delays a start by 8 s instead of 5 s, and the restart of a whole network by 60 s.
At first that was 12 s, and the scenario `hostile-peers` missed its limit of 10 s.

# N7: slow downloads were repeated

Found by a model that tested the node and wrote none of it. [range-table](../range-table.md) has replaced this fix.

**Symptom.** A node downloaded 690 MB for 66 MB of blocks, never converged, or filled its disk. Cases: `fork_download_never_completes`,
`fork_download_fills_disk_crash_loop`, `slow_recovery_repeats_downloads`, `one_full_block_livelocks_slow_link`, `recovery_starves_under_overload`.

**Cause.** Four rules took a slow link for a slow peer, and each slowed the link further. Every peer started its own download after 1 s. Every request was repeated
to another peer after at most 2 s. A response had 10 s to arrive whole, and a disconnect discarded the staged fork. A repair discarded its headers at each timeout.

**Fix.**
- An attempt waits while an earlier download is making progress on its peer's chain, and that peer serves it.
- A request is repeated freely only while nothing arrives. [peer-protocol.md](../../docs/peer-protocol.md#downloads) has the rules.
- Each fragment restarts a timeout. A download outlasts its leader's connection, and the rotation spares a leader.
- Header requests start with one in flight, and then fill about 2 s of the link. A download is not stalled for 12 s while bytes arrive. A model had found that
  12 batches in flight still took 3 to 5 times the bytes at 300 kbit/s. Test: `headers_cross_a_very_slow_link_once`.
- If the stored chain overtakes a fork during its download, the staged blocks are continued to the leader's newer tip, once its headers show more work again.
  Another model had found that a mining node discarded such a fork each time, and had not converged after four downloads. Test: `fork_crosses_the_link_once_although_both_chains_grow_during_its_download`.
- A repair continues with its headers if the next source has them too, and validates them once.
- Each new block had a budget of its own, so one that took over 3 s always arrived twice. Until some source is fast, all downloads together repeat only one steady response in eight.
  Test: `single_block_that_takes_over_3_s_crosses_the_link_once`. An outbound peer can therefore delay blocks by up to 12 s, until a repetition reaches a fast source.

**Result.** That fork takes 69 MB and 28 s, of which the link needs 26 s. A catch-up or a repair at 800 kbit/s takes 1.0 times the bytes of a fast one.
One full block at 1 Mbit/s takes 2.6 s, in 10 of 10 runs.

**Tests.** These failed before the fix: `slow_catch_up_downloads_each_body_about_once`, `fork_of_full_blocks_crosses_a_slow_link_once_although_its_leader_disconnects`,
`response_may_take_longer_than_the_timeout_while_its_fragments_arrive`, `slow_repair_keeps_its_headers_when_an_attempt_times_out`.
`silent_and_dripping_sources_lose_a_request` and `slow_link_repeats_one_request_in_eight` test the repetitions.

**Cost.** A source that sends slowly on purpose delays a block by 3 s instead of 1 s. Three outbound ones, if they are asked in a row, delay it by 18 s.
A block with transactions that only inbound peers have arrives 200 ms later.
At 4 million blocks, on 3 cores of a busy machine shared with 3 seeds, a catch-up took 20, 30 and 17 s, and with 0.4.0 15, 26 and 17 s in alternation. A restart took at most 0.2 s with either.

**Limits.** A single block can arrive twice: if an outbound peer announces it over 200 ms after an inbound one, or at under 23 KiB/s, or within an hour of a fast response.
A peer that lies about its hashes still gets a download of its own, and each inbound peer sends the first pass of a deep fork that no outbound peer has.
A node with an uplink of 1 Mbit/s serves its new full block to several peers at once, so the first had it after 14 s instead of 2 s.
Sending one large response at a time, until its peer answers a later request, cut that to 2.6 s. It was not kept: any peer that does not answer would delay each full block for all others.
`first_peer_has_a_full_block_as_soon_as_a_slow_uplink_permits` is an expected failure.
A catch-up of 4 million blocks from one seed on loopback took 10.6 to 11.7 s at 7f224cd, and 10.8 to 12.5 s at a475eb0, in three alternating runs.

## Beside transactions

A catch-up was measured at 2 Mbit/s while the network mined 0.5 Mbit/s of transactions (`slow_link_repeats_transactions`). In three runs it received 1.39, 1.72 and 1.76 times its blocks' bytes.

| cause | fix | test |
|---|---|---|
| When a download ended, its waiting attempts restarted together, and each one with a higher priority requested the next block again. | An attempt that has not started waits for one further outbound download that awaits a heavier block of its chain. | `attempt_with_priority_joins_the_download_of_the_next_block_once` |
| One response at 96 KiB/s made the link count as fast, so a block that shared it with transactions was repeated after 3 s. | That needs 256 KiB/s. | `full_block_at_2_megabits_per_second_is_no_fast_response` |

One run then received 1.38 times the bytes. At 1.2 Mbit/s the catch-up did not end within 140 s.
Waiting for any number of downloads gave 1.16 and 1.17, but would let a leader slow a catch-up by announcing one block at a time. A node that follows the tip on that link still gets up to 1.4 copies of a block.
The cost is that an outbound peer can delay a full block by 12 s on links of up to 2 Mbit/s, instead of 0.8.

## Recovery in an overload

`recovery_starves_under_overload` still fails. Nothing is downloaded twice: 815 to 853 batches are counted for the 841 needed. The limit is the CPU.
The case puts 20 nodes and their link on one core, where each busy thread gets 1.2% to 1.6%. Validating 600,000 headers takes about 1 s of SHA-256, and each hash depends on the previous one.
A repair no longer validates its headers twice, which cut its CPU time by about a third. With that, four runs took 63 to 67 s for an empty disk and 58 to 63 s for a lost segment, against limits of 39 to 53 s.
When the two nodes shared the clients' cores instead (`OWN_CORE=1`), they took 10 and 13 s, and passed.
No priority within the node can raise its share of a core that other processes fill. That is a limit: `a_catch_up_on_an_overloaded_core_completes_without_repeating_its_download`.

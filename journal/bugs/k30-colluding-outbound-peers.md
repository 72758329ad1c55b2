# K30: two colluding outbound peers held each block for 10 s

Found by a model that read the journal and wrote none of the node.

**Symptom.** Two near outbound peers announced first and sent 26 kB/s. Each of 8 full blocks took 10.1 s of simulated time, beside a fast honest peer.

**Cause.** Every probe of the link went to the nearest idle source, the second colluder. After a stall that one got the request too, and two slow sources passed for a slow link, which ended the probes.

**Fix.** A probe goes to the source that has failed the fewest. Probes continue after a stall, and after 2 s on a link that seems slow. One that succeeds after a stall ends the second source's turn at once.
Without the last rule, the blocks took 6.6 to 10.1 s, because each colluder's long response times excused 2 s of silence. Now they take 3.0 to 3.7 s, as with one such peer.

**Test.** `colluding_outbound_peers_delay_a_block_by_a_bounded_time`.

**Cost.** On a slow link, a block that takes over 2 s costs a probe of 4 KiB.

# N60: each outage restarted a fork's download

Found by a model that tested the node and wrote none of it.

**Symptom.** A link failed for 12 s after every 20 s, and a reorg that needed 32 s of blocks never ended. Case: `link_outages_restart_fork_download`.

**Cause.** A download ended with its last source. A fork's blocks cannot be committed until they are heavier, so they were discarded.

**Fix.** Such a download waits 3 minutes for a source after its last outbound one is lost. Only one waits at a time. The first attempt changed nothing: a closing connection answers its requests with
`Unavailable`, which arrived before the disconnection and counted as a refusal. The driver now records the disconnection first.

**Test.** `download_of_a_fork_continues_after_each_outage_of_the_link`.

**Cost.** One abandoned fork keeps its memory and disk space for those 3 minutes.

## Inbound sources

A model that tested this fix showed the same for a fork that only inbound peers serve. A first attempt failed `unanswered_body_request_leaves_nothing`, because a stranger that withholds blocks ends in
a timeout too. But its keepalives still arrive, and in an outage nothing does. An inbound peer's download now waits unless it has withheld a response, if it has proved more work and brought new blocks
since the last wait. It displaces no outbound peer's. Test: `download_of_a_fork_from_inbound_peers_continues_after_each_outage`.

# N60: each outage restarted a fork's download

Found by a model that tested the node and wrote none of it.

**Symptom.** A link failed for 12 s after every 20 s, and a reorg that needed 32 s of blocks never ended. Case: `link_outages_restart_fork_download`.

**Cause.** A download ended with its last source. A fork's blocks cannot be committed until they are heavier, so they were discarded.

**Fix.** Such a download waits 3 minutes for a source after its last outbound one is lost, or an inbound one that has proved more work and sent blocks. Only one waits at a time. The first attempt changed nothing: a closing connection answers its requests with
`Unavailable`, which arrived before the disconnection and counted as a refusal. The driver now records the disconnection first.

A model that tested the first fix found that it omitted inbound sources.

**Tests.** `download_of_a_fork_continues_after_each_outage_of_the_link`, `download_of_a_fork_from_inbound_peers_continues_after_each_outage`.

**Cost.** One abandoned fork keeps its memory and disk space for those 3 minutes. If only inbound peers serve it, its headers must arrive between two outages.

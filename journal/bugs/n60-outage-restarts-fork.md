# N60: each outage restarted a fork's download

Found by a model that tested the node and wrote none of it.

**Symptom.** A link failed for 12 s after every 20 s, and a reorg that needed 32 s of blocks never ended. Case: `link_outages_restart_fork_download`.

**Cause.** A download ended with its last source. A fork's blocks cannot be committed until they are heavier, so they were discarded.

**Fix.** Such a download waits 3 minutes for a source after its last outbound one is lost. Only one waits at a time. The first attempt changed nothing: a closing connection answers its requests with
`Unavailable`, which arrived before the disconnection and counted as a refusal. The driver now records the disconnection first.

**Test.** `download_of_a_fork_continues_after_each_outage_of_the_link`.

**Cost.** One abandoned fork keeps its memory and disk space for those 3 minutes. A fork that only inbound peers serve still starts again.

**Still open.** A model that tested this fix showed that case, in which the node is also unready throughout. Waiting for inbound sources that have proved more work fixed it, and failed `unanswered_body_request_leaves_nothing`:
a stranger that withholds blocks ends in the same timeout as an outage, and must leave no files. That change was undone. Expected failure: `download_of_a_fork_from_inbound_peers_continues_after_each_outage`.

# N83: the headers of a heavier fork stopped a miner for hours

Found by a model that tested the miner and wrote none of the node.

**Symptom.** An inbound peer sends the headers of a fork of about 50 blocks against 40, and says that its download advances. The miner was still stopped after 488 s. By the code, that lasted 4 hours.

**Cause.** A [peer's progress](../pending-headers.md) is unproved, and counted for 5 minutes per block.

**Fix.** Only the reports of an outbound peer that is listed or a seed count as progress. Another peer's headers lapse after 3 minutes, like any proof.

**Test.** `false_progress_of_an_unlisted_peer_stops_a_miner_for_one_proof_timeout`.

**Cost,** in N50's row. The miner also resumes during such a peer's honest download, and can overtake that fork. An inbound peer has no authenticated key, so this includes a listed one that the miner has not dialed.
Expected failure: `miner_stops_for_the_whole_download_of_an_unlisted_peer`.

# N79: a fork's bodies delayed its later headers

Found by a model that tested the miner and wrote none of the node.

**Symptom.** On a link of 100 KB/s, a peer did not request 100 new headers of a fork in 80 s. So its miner did not learn of them, and overtook the fork.

**Cause.** Requests for bodies came first, and filled the window.

**Fix.** While a fork's blocks are too light to be committed, its hashes and headers come first. That ends 1,024 blocks above the stored tip, so a long fork's headers cannot delay its first body for long.

**Test.** `new_headers_of_an_uncommitted_fork_precede_its_bodies`.

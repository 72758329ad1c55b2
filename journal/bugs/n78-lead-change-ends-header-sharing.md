# N78: after a change of the lead, a downloading peer shared no headers

Found by a model that tested the miner and wrote none of the node.

**Symptom.** The light side passed a fork once during its download. The fork then grew by 100 blocks, and the peer's miner overtook it.

**Cause.** The download of the light side's next block replaced the shared headers, and the peer also freed them once its stored chain had their work. The download went on, and its later headers had no parent.

**Fix.** The peer keeps the longest other chain beside the heaviest, and frees neither while its download runs and its parent is stored. The second rule alone did not change the result.

**Cost.** Up to 24 MiB instead of 12. Of three long forks that are downloaded at once, the one that is dropped is not shared again.

**Test.** `headers_of_a_running_download_outlast_a_change_of_the_lead`.

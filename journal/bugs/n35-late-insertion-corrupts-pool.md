# N35: a stopping node corrupted its saved pool

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** On a full disk, while a peer relayed transactions, 16 of 20 stops left a pool file of the wrong length. The next start renamed it, and none of the 20 accepted transactions remained.

**Cause.** An insertion on a blocking thread outlasted the node's tasks. Its failed reservation reset the length of `pool.reserved` while the save was writing that file.

**Fix.** The save takes the reservation from the pool, under its lock, so no later insertion opens the file.

**Test.** `insertion_after_the_save_does_not_change_the_reserved_file`.

# N14: slow and undelivered chains

Found by a model that tested the node and wrote none of it.

**Symptom.** A peer that never proved its claim stayed connected. One seed slowed a catch-up to 87 s by sending one body per response.
Cases: `unproved_claim_never_disconnected`, `one_body_per_response_slows_catch_up`.

**Cause.** A delivery of stored blocks counted as overtaken by another peer. Sources were chosen by latency alone.

**Fix.** An overtaken attempt counts as failed if the stored chain did not change. The time of each incomplete response that is less than half full is added
to its source's expected delay, for the rest of the download. That catch-up takes 1 s.

**Tests.** `peer_that_serves_only_stored_blocks_is_disconnected` and `nearest_seed_loses_the_download_if_it_sends_one_body_per_response` failed before the fixes.

**Cost.** A peer whose fork the staging budget cancels 5 times in a row is also disconnected.

# L50: a reorg after the entry's hello reply costs two round trips

Found by comparing `scenarios/reorg-burst.toml` with 0.5.0: the p99 went from 1.81 s to 2.41 s. It was never released.

**Symptom.** In its history, 10 of 139 phones with a round trip of 600 ms took four round trips, where 0.5.0 took at most three. Each had a hello reply from before the reorg, and claims from after it.

**Cause.** An entry's stated tip must be among the winner's last k blocks, or the entry is asked for its claim. Only the winner's proof shows that, so the request followed the download.

**Fix.** A claim names its three parents. If a stated tip is within three blocks' work of the expected winner and is none of them, the entry is asked together with the download.
A tip that is further behind may be an ancestor, as after a queue, and still waits for the proof.

**Result.** With 20,000 blocks and a fifth of the load, one run each: the p99 fell from 2.41 s to 1.81 s, and none of 135 such phones took four round trips.

**Test.** `a_reorg_after_the_entrys_hello_reply_costs_one_round_trip`.

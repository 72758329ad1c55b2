# T11: ever older claims spent the header budget

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One name with 8 addresses caused `header_budget` in 3 of 3 syncs. Case: `stale_claims_exhaust_header_budget`.

**Cause.** Each older claim moved the fork point down, and so needed 16 new samples.

**Fix.** Against a peer's third and later claims, the samples cover twice the span, so that they serve the next claims too. The verifier's requirement is unchanged. The case went from 984-991 headers to 256-278. On a busy machine it also passed once without the fix, because the hostile peer fell behind.

**Test.** `ever_older_claims_of_honest_blocks_share_their_samples`: 808 headers without the fix, 517 with it.

**Cost.** Claims that arrive together cost more: 404 headers instead of 362, with five times that test's round trip.

# L13: two drains give healthy peers marks of 10 minutes

Found by a model that tested the network under load and wrote none of it.

**Symptom.** Nine peers of 24 were drained twice for 5 s. For 10 minutes, wallets then drew 13 of the other 15 instead of 8 of 24, which overloaded those.

**Cause.** Every second mark in 6 hours lasted 10 minutes, whatever its cause.

**Fix.** A mark that begins with a drain, an unready claim of a near tip without known tips, counts as no repeat. The restart that follows falls within that mark. A forwarded relayed claim cannot show a drain, so it marks nobody if its tip is near.
The exemption holds three times, until 6 hours pass without a mark. [monitor-mark-durations](../monitor-mark-durations.md) says why.

**Cost.** A hostile peer gets three more turns of about 3 s in 6 hours, in which it can delay wallets. `monitor-marks.json` has a new field and a new cause. Release 0.5.0 ignores a file with that cause, and finds the marks again.

**Tests.** `restarts_after_a_drain_count_as_repeats_only_from_the_fourth_on` and `only_harmful_complaints_use_the_signature_checks_of_their_sender`.

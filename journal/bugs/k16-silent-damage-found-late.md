# K16: silent damage is found only by the next scrub

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

**Symptom.** A bit that flips without a new modification time is not reported within 10 s, even in a chain of 400,000 blocks. This is the rest of [N16](n16-late-scrub.md), whose expected failure had been removed without a fix.

**Why it stays.** Only a read of that byte can show the flip, so a bound of 10 s needs a read of the whole chain every 10 s, at a rate that grows with the chain: 78 MiB/s for 4 million empty blocks.
A node with a small disk budget or a long chain cannot do that, and a rate that passes the test's chain would only move the limit. Meanwhile no damaged byte is served, because each read verifies its checksum and starts the repair.

**Test.** The expected failure is back: `a_flipped_bit_that_leaves_the_modification_time_is_reported_within_10_s`.

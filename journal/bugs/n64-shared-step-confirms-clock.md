# N64: a step that the seeds had shared confirmed a wrong clock for an hour

Found by a model that tested clock faults and wrote none of the node.

**Symptom.** All clocks stepped 9 hours ahead for 30 s, and all but one miner's were corrected. It stayed ready, and filled the gap 10 minutes later. A wallet stored that chain, which no other node accepted.

**Cause.** A seed's agreeing sample confirmed the local clock for an hour, so that a node survives a step of its seeds. That also held for samples from the shared step.

**Fix.** For a day after a step of the local clock, a sample confirms it only while it is that seed's latest and under 30 s old. The miner also [follows a step gradually](n57-start-during-clock-step.md).

**Test.** `step_that_the_seeds_have_shared_confirms_the_local_clock_only_until_their_correction`.

**Cost.** In that day, a step of most seeds makes the node unready at once. A node that starts during the shared step has seen no step of its own, and trusts its clock for the hour.

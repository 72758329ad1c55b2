# Where the time of the main job goes

**Questions for separate machines.** Two million phones in 20 s need about 140 cores of wallets, so one machine can run only a slowed model, in which ten nodes share a core.
Does admission hold at the real size, how near is it to the limit of twenty one-core provers, and what do the slowest phones wait for? How many entry cores carry 100,000 syncs a second?

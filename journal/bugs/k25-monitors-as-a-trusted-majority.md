# K25: what control of the monitors gives

Found by a model that compared the journal with the known issues, and wrote neither. Not fixed: both parts lie beyond the assumption that most monitors are correct.

**Most monitors, their network or most relays can exclude honest peers.** A wallet cannot tell a false mark from a true one without drawing the peer, and drawing it is what a staller needs.
Likewise, a monitor cannot tell a key that most relays omit from one that ignores most relays. The limit on exclusions and the larger draw bound the harm. A wallet also asks *down* peers for their tips, and must beat those that they serve.

**With one of three dead, one compromised monitor makes all syncs refuse.** Reproduced in the simulator with a huge false tip. The wallet hears two monitors, and its winner beats only one.
It sees the same if the compromised monitor attests a light fork that all drawn peers serve, and the correct one attests the real chain but cannot be reached directly. Adopting would then be a wrong answer, so refusing is the only safe rule.
Five monitors tolerate both faults.

**Tests.** `one_dead_and_one_compromised_monitor_of_three_cause_no_refusal` is an expected failure, and `one_dead_and_one_compromised_monitor_of_five_cause_no_refusal` passes.

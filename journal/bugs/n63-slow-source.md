# N63: one slow source doubled a short catch-up

Found by a model that tested the node and wrote none of it.

**Symptom.** One of three sources fell from 100 to 6 kB/s, and the catch-up took twice as long as without it. Case: `slowed_source_delays_catch_up`.

**Cause.** It owed a second's worth of batches at its old rate. Each arrived within the 2 s that count as a stall, so the others stayed idle.

**Fix.** A source that has worked off its queue for over a second loses it if an idle source could answer all of it twice as fast.

The first rule also required that nothing else could be requested, and that the idle source had answered a later request. It passed its test, but two of four real runs still took 18.7 and 20.6 s, against 13.1 s without the slow source.
In the simulation, a source that started at 400 kB/s then took 69.6 s: its slow responses shrank the window, so the others got no request at all. With a factor of three instead of two, that took 15.4 s.
Six real runs now take 11.8 to 12.1 s.

**Test.** `source_that_becomes_slow_does_not_delay_a_short_catch_up`, whose first row took 23.9 s of simulated time before.

**Cost.** The abandoned responses still arrive. If the local link is what became slow, an idle source's old rate can repeat one queue.

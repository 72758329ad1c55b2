# N63: one slow source doubled a short catch-up

Found by a model that tested the node and wrote none of it.

**Symptom.** One of three sources fell from 100 to 6 kB/s, and the catch-up took twice as long as without it. Case: `slowed_source_delays_catch_up`.

**Cause.** It owed a second's worth of batches at its old rate. Each arrived within the 2 s that count as a stall, so the others stayed idle.

**Fix.** When nothing else can be requested, a source loses its requests if an idle one has answered later requests and could have answered all of these three times.
The two rates were measured at the same time, so a slow local link does not trigger it.

**Test.** `source_that_becomes_slow_does_not_delay_a_short_catch_up`: 23.9 s of simulated time before, and 9.9 s now.

**Cost.** The abandoned responses still arrive.

# T40: a hung proxy timed an honest peer out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After the forked peers had answered, the SOCKS5 proxy accepted connections and closed them, or never answered the greeting. 3 of 3 syncs adopted the fork in each mode.
Case: `proxy_failure_silences_honest_peer`.

**Cause.** Only a refused or unroutable connect to the proxy was a local failure. A failed greeting counted as the peer's reset, and a pending one as a full attempt.

**Fix.** After the first answer, each failure before the CONNECT is local, and a greeting that takes over 4 s restarts the timer until it ends.
A proxy can also hang after the CONNECT. So the session greets it every 2 s, and restarts all timers while that fails.

**Rejected.** Restarting the timer during every greeting. A peer that refuses its connects would never time out.

**Tests.** `a_proxy_that_closes_is_a_local_failure_only_before_the_connect_request`, `a_request_is_unsent_while_the_proxy_has_not_answered_its_greeting`,
`a_request_is_unsent_if_the_proxy_hangs_after_the_connect_request`, `an_unsent_request_restarts_its_timer`.

**Limit.** A proxy that greets and has lost its own network is [T16](t16-unheard-honest-peer.md). So is one behind the caller's `dialer`.

**Cost.** One connect to the proxy every 2 s of a call, outside the traffic budget. A sync whose proxy stays hung refuses at its deadline.

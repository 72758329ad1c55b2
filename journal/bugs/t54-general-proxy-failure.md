# T54: a proxy's general failure counted against a peer

Named as a lead by a model that tested the wallet and wrote none of it.

**Symptom.** If the SOCKS5 proxy answered each CONNECT to the honest peer with code 1, 2 of 3 syncs adopted the fork. Case: `general_proxy_failure`.

**Cause.** That reply counted as the peer's reset, although it reports a failure of the proxy.

**Fix.** It is a local failure, which restarts the timer. None of the 3 syncs adopts the fork now.

**Test.** `a_general_failure_of_the_proxy_is_local_and_a_refusal_is_not`.

**Second fix.** Code 2 reports that the proxy's rules forbid the address, and counted against that machine. It shows nothing about the peer, and the rules can change during a sync, so it is a local failure too. The same test covers it.

**Cost.** Behind a proxy that reports a dead peer with code 1, the syncs that draw it refuse at their deadline. So do those that draw an address which the proxy always forbids, such as each IPv6 address.
A firewall's denial from the start counts as a missing route ([T27](t27-local-firewall.md)), but the wallet has no probe that tells the two kinds of code 2 apart.

**A related error**, found by a model that tested the fix. An IPv4-only proxy answers an IPv6 CONNECT with code 8. That counted as a reset, whose faster reconnects used up the traffic budget.
It now counts like a missing route.

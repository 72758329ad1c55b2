# T47: a relative name hid a name server's failure

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With `search lan`, the honest peer `n.nodes` got SERVFAIL for `n.nodes.lan`. 3 of 3 syncs adopted the fork. Case: `relative_name_hides_dns_failure`.

**Cause.** glibc returns the NXDOMAIN of another candidate, and [T44](t44-resolver-errors.md) repeated only the absolute one.

**Fix.** The wallet looks up each candidate as an absolute name, until one has an address. A temporary failure before that one counts.

**Test.** `no_other_candidate_hides_the_temporary_failure_of_a_relative_name`.

**Limit.** The search domains are known only where T44 finds them, so not on a phone or on Windows.

**Cost.** While a search domain fails, a sync refuses if it draws a name that does not exist, or exists only in a later domain.

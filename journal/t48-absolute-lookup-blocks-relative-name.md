# T48: the absolute lookup blocked a relative name

Found by a model that tested the wallet and wrote none of it. Partly open.

**Symptom.** A resolver without an upstream resolved `n.nodes.lan` and failed `n.nodes.`. 18 of 18 syncs with the peer `n.nodes` refused. Case: `absolute_lookup_blocks_relative_name`.

**Cause.** T44 treated each answer of a search domain as a possible wildcard.

**Fix.** The wallet then looks up `n.no-such-label.nodes.lan.`. If that does not exist, there is no wildcard, and the absolute name's failure does not count.

**Rejected.** Accepting the answer if that lookup fails too. In an outage, a resolver that has cached a wildcard's answer responds in the same way, and the fork would win.

**Test.** `a_relative_name_without_a_wildcard_needs_no_upstream_resolver`.

**Limit.** A resolver that also fails the missing names of its own domain still blocks the sync, so the case still fails. List full names there.
The expected failure is `a_relative_name_resolves_if_each_other_name_of_its_domain_fails`.

**Cost.** One more lookup after such a failure. If the absolute query is dropped, a sync takes 10 s. If both names have records of their own, the search domain's wins while the absolute one fails.

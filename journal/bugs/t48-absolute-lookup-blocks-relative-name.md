# T48: the absolute lookup blocked a relative name

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A resolver without an upstream resolved `n.nodes.lan` and failed `n.nodes.`. 18 of 18 syncs with the peer `n.nodes` refused. Case: `absolute_lookup_blocks_relative_name`.

**Cause.** T44 treated each answer of a search domain as a possible wildcard.

**Fix.** The wallet then looks up `n.no-such-label.nodes.lan.`. If that does not exist, there is no wildcard, and the absolute name's failure does not count.

**Rejected.** Accepting the answer if that lookup fails too. In an outage, a resolver that has cached a wildcard's answer responds in the same way, and the fork would win.

**Test.** `a_relative_name_without_a_wildcard_needs_no_upstream_resolver`.

**Second fix.** If that lookup fails too, the result is ambiguous. It becomes complete once one of its addresses authenticates as the peer. None of the 18 syncs refuses now.
The tests are `a_relative_name_is_ambiguous_if_each_other_name_fails`, `an_ambiguous_name_resolves_only_if_its_address_authenticates_as_the_peer`
and `an_authenticated_address_ends_the_repeated_lookup_of_an_ambiguous_name`. They replace an expected failure that required the rejected rule.

**Limit.** With such a resolver, a dead peer blocks the syncs that draw it. In an outage, a cached wildcard that points at one machine of the peer hides its others. List full names there.

**Cost.** One more lookup after such a failure. If the absolute query is dropped, a sync takes 10 s, or 20 s if the probe is dropped too. If both names have records of their own, the search domain's wins while the absolute one fails.

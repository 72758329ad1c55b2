# T58: with `ndots:5`, syncs with full names refused

Found by a model that tested the wallet and wrote none of it. It is a regression of [T52](t52-search-domain-shadows-short-name.md).

**Symptom.** With `ndots:5` and three search domains, a sync refused (a) behind a silent first name server, and (b) with a dead peer and a search domain that gave SERVFAIL.

**Cause.** A name with fewer dots than `ndots` also has the addresses of each search domain. Their lookups ran in series, which took 11 queries of 5 s in (a).
In (b) the failure makes the name ambiguous, and only the peer's answer ends that.

**Fix.** The search domains are looked up concurrently, so (a) takes the time of 5 queries with any number of them. The results are the same.

**Test.** `the_search_domains_of_an_existing_name_are_resolved_concurrently`.

**Cost.** One thread for each search domain during such a lookup. In (a) a sync takes 25 s, and a send gives up as in [T56](t56-silent-first-name-server.md).

**What remains.** (b) refuses. Its inputs are those of a live peer with a relative name whose search domain fails, while an unrelated host has the absolute name. An adoption would let the fork of T52 win.
With `ndots:1`, the search domains do not count for such a name. Expected failure: `a_full_name_with_fewer_dots_than_ndots_needs_no_authentication_if_a_search_domain_fails`.

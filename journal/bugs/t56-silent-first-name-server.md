# T56: a silent first name server ended every send

Found by a model that tested the wallet and wrote none of it. It is a regression of [T28](t28-partial-lookup-failure.md).

**Symptom.** With an IPv6 route and IPv4 names, 3 of 3 sends gave up after 11 s, and a sync took 20 s. Case: `dead_first_name_server`.

**Cause.** Each query took 5 s. After a lookup of over 1 s, the wallet asked for `ipv4only.arpa`, also in each search domain, before it repeated the AAAA query.

**Fix.** That probe comes first only after 8 s, and its name is absolute. The lookup has two queries, and takes 10 s.

**Rejected.** A longer allowance for lookups in a send's diagnosis. A request's own timer also starts after 6 s of a lookup.

**Test.** `a_slow_lookup_of_a_full_name_queries_no_search_domain`.

**Cost.** A resolver that drops all AAAA queries and gives up within 8 s costs its timeout once more.

**What remains.** A send gives up if a lookup takes over 11 s, as with two silent servers or a name in a later search domain.
A removed name takes 12 queries with one search domain, so a sync that draws it refuses. Expected failure: `a_slow_lookup_of_a_removed_name_ends_before_the_sync_deadline`.
Omitting the last lookup, that of the relative name, would leave 6. It stays, because it alone finds a name in another source or in a search domain that the wallet has misread, which would otherwise count as removed.

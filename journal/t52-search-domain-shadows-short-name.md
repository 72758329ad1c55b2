# T52: a search domain shadowed a name without a dot

Found by a model that tested the wallet and wrote none of it. It is a regression of [T47](t47-relative-name-hides-dns-failure.md).

**Symptom.** With `options ndots:0`, the honest peer was `node1`. If the search domain had a wildcard, 3 of 3 syncs adopted the fork. If it failed, 3 of 3 refused.
Case: `search_domain_shadows_short_name`.

**Cause.** The wallet tried that name last, and glibc tries it first.

**Fix.** With that option the wallet tries it first too. In any case, the addresses of such a name count beside those of a search domain. After a search domain's failure they are ambiguous, as in [T48](t48-absolute-lookup-blocks-relative-name.md).

**Tests.** `a_wildcard_search_domain_hides_no_address_of_a_name_without_a_dot`, `a_relative_name_is_ambiguous_if_each_other_name_fails`, `with_ndots_0_a_wildcard_hides_no_failure_of_a_name_without_a_dot`.

**Cost.** One more lookup for such a name.

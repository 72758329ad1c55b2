# T52: a search domain shadowed a name without a dot

Found by a model that tested the wallet and wrote none of it. It is a regression of [T47](t47-relative-name-hides-dns-failure.md).

**Symptom.** With `options ndots:0`, the honest peer was `node1`. If the search domain had a wildcard, 3 of 3 syncs adopted the fork. If it failed, 3 of 3 refused.
Case: `search_domain_shadows_short_name`.

**Cause.** The wallet tried that name last, and glibc tries it first.

**Fix.** With that option the wallet tries it first too. If a source such as `mymachines` precedes `dns`, the addresses of such a name count beside those of a search domain. After a search domain's failure they are ambiguous, as in [T48](t48-absolute-lookup-blocks-relative-name.md).

**Tests.** `a_wildcard_search_domain_hides_no_address_of_a_name_without_a_dot`, `a_relative_name_is_ambiguous_if_each_other_name_fails`, `with_ndots_0_a_wildcard_hides_no_failure_of_a_name_without_a_dot`.

**Cost.** One more lookup for such a name. With `ndots:0`, the limit of T48 applies to it, and a resolver that drops the queries for other names adds 20 s.
Expected failure: `with_ndots_0_a_short_name_needs_no_authentication_if_each_other_name_fails`.

**Found in the fix**, by a model that tested it and wrote none of it, in 3 of 3 syncs each.

| Symptom | Fix | Test |
|---|---|---|
| The added lookup lost the failure of its AAAA query, and the fork won. | A merged result keeps that failure. | `a_name_without_a_dot_keeps_the_failure_of_its_address_family` |
| With `ndots:5`, a public name hid the relative one, and the fork won. | A name with fewer dots also has the addresses of each search domain, which costs their lookups. | `an_absolute_name_with_fewer_dots_than_ndots_hides_no_search_domain` |
| With two equal `hosts:` lines, an entry of the hosts file needed a name server. | They count once. | `a_repeated_line_changes_nothing_and_only_other_sources_than_files_are_local` |

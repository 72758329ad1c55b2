# T46: a source after `dns` hid a name server's failure

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With `hosts: files dns myhostname` in `nsswitch.conf`, the honest name got SERVFAIL. 3 of 3 syncs adopted the fork. Case: `nss_source_hides_dns_failure`.

**Cause.** `getaddrinfo` reports the status of the last source, for which the name does not exist.

**Fix.** On glibc, if a source follows `dns`, `res_query` confirms each missing name or family. Its addresses count, because the failure can end between the two lookups.

**Tests.** `only_a_source_after_dns_hides_its_failure`, `only_a_definite_response_confirms_a_missing_name`. Only the case covers the call itself, which needs a mount namespace.

**Cost.** On such a host, one more query for each missing family of a name.

## Second round

**Fix.** Without `dns`, the source `resolve` is treated like it. On systems other than Linux, Android included, a missing name is temporary unless `ipv4only.arpa` resolves.
Only unit tests cover these two rules: neither has run with systemd-resolved or on such a system.

**Tests.** `a_source_after_resolve_or_in_a_second_line_hides_a_failure`, `a_missing_name_is_definite_only_if_the_discovery_name_resolves`.

**Cost.** On those systems, one more lookup for a missing name. On a network that lacks `ipv4only.arpa`, such a name blocks the syncs that draw it.

**What remains.** If such a C library has cached that name, or only the peer's zone fails, its results are those for a removed name. So are those of `mdns`.
A rule that refuses there lets each removed name block syncs. Expected failure: `an_outage_is_temporary_if_the_discovery_name_is_cached`.

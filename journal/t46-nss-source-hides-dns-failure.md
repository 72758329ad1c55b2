# T46: a source after `dns` hid a name server's failure

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With `hosts: files dns myhostname` in `nsswitch.conf`, the honest name got SERVFAIL. 3 of 3 syncs adopted the fork. Case: `nss_source_hides_dns_failure`.

**Cause.** `getaddrinfo` reports the status of the last source, for which the name does not exist.

**Fix.** On glibc, if a source follows `dns`, `res_query` confirms each missing name or family. Its addresses count, because the failure can end between the two lookups.

**Tests.** `only_a_source_after_dns_hides_its_failure`, `only_a_definite_response_confirms_a_missing_name`. Only the case covers the call itself, which needs a mount namespace.

**Limit.** A failure of another source, such as `resolve` without a later `dns`, or `mdns`, can still be hidden.

**Cost.** On such a host, one more query for each missing family of a name.

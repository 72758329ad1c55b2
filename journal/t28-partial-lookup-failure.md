# T28: a failed lookup of one address family counted as definite

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The resolver gave SERVFAIL for the honest name's A query, and answered its AAAA query. 6 of 6 syncs of an IPv4 wallet adopted the fork.

**Cause.** `getaddrinfo` for both families returns the one result that it has, or `EAI_NODATA`.

**Fix.** A result without a routable address is followed by a lookup of each missing family. Its `EAI_AGAIN` is a temporary failure of the name. None of the 6 syncs adopts the fork now.

**Rejected.** Failing a name whenever one family fails. A network whose resolver fails every AAAA query would lose all names.

**Test.** `a_result_without_a_routed_address_hides_no_temporary_failure_of_one_family`.

**Limit.** The fix is for Unix. If the other family gives a routable address, the failed one's machines are not asked.

**Cost.** Up to two more queries for a missing or unroutable name, and an `unsafe` call of `getaddrinfo`.

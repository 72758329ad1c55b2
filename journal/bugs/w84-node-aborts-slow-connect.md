# W84: Node never reaches a distant entry with two address families

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The entry's name has an A and an AAAA record, the host has no IPv6 route, and the round trip exceeds 250 ms. Every call fails with `no_entry`.

**Cause.** Node 20 aborts the connect to each address but the last after 250 ms.

**Fix.** The package starts the next connect after 250 ms or a failure, keeps the earlier ones, and takes the first that succeeds.
A longer timeout of Node's was rejected: a host whose first address drops packets would wait that long for each connection.

**Test.** `a slow connect to a name's first address outlasts the failure of its second`.

**Cost.** None.

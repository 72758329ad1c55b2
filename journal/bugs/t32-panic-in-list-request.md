# T32: a request for a list during a sync panicked

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The peers had names with two addresses and a newer list, and one was dead. 11 of 20 syncs panicked.
Another such model found the same after a route outage of 5 s. Case: `list_fetch_panics_on_resolved_replica`.

**Cause.** The request has a session of its own. It got the index of a machine that only the sync's lookup had added.

**Fix.** It gets a listed machine, and resolves the name itself.

**Test.** `list_is_requested_during_a_sync_from_a_name_with_two_addresses`.

**Cost.** None.

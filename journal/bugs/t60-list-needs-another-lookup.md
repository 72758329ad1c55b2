# T60: behind a silent first name server, a newer list never arrived

Found by a model that tested the wallet and wrote none of it. It is a regression of [T28](t28-partial-lookup-failure.md).

**Symptom.** A removed name blocked each sync, as in [T56](t56-silent-first-name-server.md). The other 7 peers served a signed list without it, but none of 9 syncs stored that.

**Cause.** The session that fetches a list during a sync resolved its source's name again. That took 10 s, and its query gives up after 8 s.

**Fix.** That session takes the addresses that the sync has resolved. The sync's own lookups are unchanged.

**Test.** `list_is_fetched_during_a_sync_without_another_lookup`.

**Limit.** A source whose name the sync has not resolved still needs a lookup.

**Found in the fix**, by a model that tested it and wrote none of it. The download kept a partial first lookup, and so dialled only a dead IPv6 address. Later lookups now add theirs: `a_later_lookup_adds_the_family_that_the_first_lacked`.

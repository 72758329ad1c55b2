# T38: a delisted node that had heard no seed blocked one call

Found by the case `list_rollback_never_arrives`, whose control failed. It is a regression of the last fix of [T7](t7-catching-up-peer.md).

**Symptom.** The call that fetched a list without such a node refused. The next call verified.

**Cause.** `KnownTip::UNHEARD` stood for the whole call like a claim, although it names no work.

**Fix.** It does not count for a delisted peer. That peer's claims and other known tips still stand.

**Test.** `delisted_peer_that_has_heard_no_seed_does_not_block_the_call`.

**Cost.** None.

# T38: a delisted node that has heard no seed blocks one call (open)

Found by the case `list_rollback_never_arrives`, whose control now fails. It is a regression of the last fix of [T7](t7-catching-up-peer.md).

**Symptom.** The call that fetches a list without such a node refuses. The next call verifies.

**Cause.** `KnownTip::UNHEARD` stands for the whole call like a claim, although it names no work.

**Fix.** None was tried.

**Test.** The expected failure `delisted_peer_that_has_heard_no_seed_does_not_block_the_call`.

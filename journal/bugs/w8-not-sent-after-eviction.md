# W8: a mined transaction was not_sent

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A full state dropped the send, and its offline repeat looked like a first attempt. Case: `not_sent_after_eviction`.

**Cause.** An eviction left no record. Nor did the replacement of a corrupt file.

**Fix.** Evicted ids enter a Bloom filter in the state. A match or a past corruption rules out `not_sent`.
An exact list was rejected because it grows without bound.

A model that tested the upgrade then found the same after a migration: 0.3.0 sent transactions without a record, and its state was converted as if
it had sent none. A state from format 1 or 2 now rules out `not_sent` too.

A state that 0.4.0 has converted to format 3 cannot be told from one that it created. A first fix therefore covered only format 3 states that were three quarters full.
Now every one rules out `not_sent`: `send_is_not_discarded_from_a_version_2_state_that_was_converted_to_version_3`. The test of the format 3 fixture expected
`not_sent` for a new transaction, and now expects `unknown`.

**Tests.** `state_of_a_release_without_stored_sends_never_reports_not_sent`, `evicted_send_is_never_reported_as_not_sent`, `send_that_a_corrupt_state_has_lost_is_never_reported_as_not_sent`.

**Cost.** 64 KiB from the first eviction on. After 50,000 evictions, by calculation, 1% of offline sends are `unknown` and stay stored; after a corruption or a conversion from formats 1 to 3, all.

# O1: a replica ignores its seed (open)

Found by a model that tested the node and wrote none of it.

**Symptom.** It is ready on a stale chain. Case: `replica_seed_ignored`.

**Cause.** The address book skips every seed with the node's key.

**Fix.** None yet. One attempt dialed such seeds, and recognized the node itself by a random marker. It passed the case, but a single node that cannot reach its own listed address never became ready, which broke the released fixtures. It was undone.

**Test.** `replica_catches_up_with_a_seed_that_has_its_key`, an expected failure.

**Cost.** Not measured.

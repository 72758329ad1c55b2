# P108: an unattested sync verified although a drawn peer was catching up

Found once in a record, by a model that checked the promises and wrote none of the product.

**Cause.** One ready answer sufficed for the whole call. A peer that then learned of a heavier chain, and said that it was unready, no longer counted.

**Fix.** Without attestations, a drawn peer's newest answer and its heaviest claim must be ready too.

**Test.** `an_unattested_sync_refuses_once_a_ready_peer_has_become_unready`, which gave the recorded result before: a verified tip beside a `syncing` peer.

**Cost.** Such a sync refuses with `unattested`.

# W18: an orphaned send stayed confirmed while TCP was blocked

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A sync over UDP adopted a reorg, could not open the send's block, and kept its status.

**Cause.** A status changed only with a proof against it.

**Fix.** The reorg itself revokes the status ([W2](w2-frozen-stable-send.md)).

**Tests.** `send_whose_block_cannot_be_checked_after_a_reorg_is_unknown`.

**Cost.** Until TCP works, a send near the fork can be `unknown` although its block has survived.

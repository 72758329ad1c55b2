# W37: a second restore resent a withdrawn send

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The same backup was restored twice after a withdrawal, and the payment was mined. Case: `second_restore_undoes_withdrawal`.

**Cause.** The first restore only disabled the resends. The send stayed listed, so the next write dropped its id from the lock file. A reorg would have enabled its resends too.

**Fix.** A copy applies the lock file's withdrawals. That file is flushed when they change, so that a power failure does not withdraw a repeated send.

**Tests.** `repeated_restores_do_not_revive_a_withdrawn_send`.

**Cost.** One more flush for a withdrawal and for its repeat.

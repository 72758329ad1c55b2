# W33: a cancelled Python send stored a withdrawn transaction again

Found by a model that tested the wallet and wrote none of it.

**Symptom.** An offline send was withdrawn, and then cancelled just as it ended. The next sync transmitted it. Case: `cancellation_undoes_withdrawal`.

**Cause.** The withdrawn send stayed discardable and ended as `not_sent`, which the bindings undo after a cancellation.

**Fix.** A withdrawn send is not discardable.

**Tests.** `withdrawal_during_the_first_attempt_keeps_its_record`.

**Cost.** Such a send is `unknown` although it has not left.

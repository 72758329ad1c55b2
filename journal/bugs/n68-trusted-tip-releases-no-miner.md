# N68: `trusted_tip` did not release a miner

Found by a model that tested the fixes of N49 and wrote none of them.

| symptom | cause | fix | test |
|---|---|---|---|
| A miner whose only running peer was a restored miner stayed unready with `trusted_tip`. | It also needed a supporter, and a restored miner supports nothing. | The operator's word replaces the supporter too. | `trusted_tip_needs_no_supporter` |
| After a restore, a new value was ignored at each restart. | The marker recorded that a value had been set, but not which. | `last-start.json` has the value. | `trusted_tip_counts_only_if_it_was_set_after_the_first_start_with_the_directory` |

**Still open.** A new miner without a chain waits for every listed peer, and a lone one for `trusted_tip` after a step of its clock. Each has [the inputs](../miner-evidence.md#what-no-rule-can-separate) of a miner
that would reverse a payment. The cases are in `cases/open`.

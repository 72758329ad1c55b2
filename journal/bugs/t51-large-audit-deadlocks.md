# T51: two deadlocks of large audits

Found by the simulator, and by a model that simulated honest peers after a deep reorg.

**Symptom.** With only honest peers, a sync sent nothing from about its fourth second until the deadline.

| cause | fix | refusals of 600 syncs | test |
|---|---|---|---|
| A pause made the audited tip slow, so the plan turned to its ancestor and dropped the tip as an extension. The ancestor's audit waited for the tip's, whose round was no longer repeated. | A slow tip with a large audit stays in the plan while a prompt peer is on its chain. An audit waits only for a tip that is queried. | 26 to 0 | `a_pause_during_a_large_audit_causes_no_refusal` |
| A slow tip in a close race with the stored chain waited for open windows. The plan asked only the machines that a lighter, prompt tip needed. | It asks both sets. | 2 to 0 | `a_slow_heaviest_tip_in_a_close_race_...` |

**Orphaned tips (T13).** Samples belong to one tip. If reorgs orphaned it, each new tip was audited again. With a quarter of the tips orphaned, 4 of 1,000 syncs refused.
A failed attempt let extensions wait for the newest audited tip instead of the orphan. [Siblings now inherit](flaky-saturated-scenarios.md) the audit against the stored chain, and none refuses:
`reorgs_of_one_block_during_a_large_audit_cause_no_refusal`. They do not inherit an audit against a rival.

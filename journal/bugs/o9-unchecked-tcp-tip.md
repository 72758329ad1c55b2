# O9: the check ignored the tip that TCP reaches

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `peer-list check` said `healthy` where TCP reached a machine 201 blocks behind. Case: `check_ignores_tcp_tip`.

**Cause.** It kept one tip for each machine, and preferred that of UDP.

**Fix.** Both tips are compared with the verified chain. The fixer also found that a staller with a valid proof made that comparison refuse,
so forked machines stayed `healthy`. A staller is now marked, and the comparison is repeated without it.

**Tests.** `check_compares_the_tips_of_both_transports`, `check_names_a_staller_and_compares_the_other_machines_without_it`.

**Cost.** One more sync for each group of stallers.

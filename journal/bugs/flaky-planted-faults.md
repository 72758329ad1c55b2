# Two planted faults depended on the recorded run

Found by a model that read the audit's tests and wrote none of the code. Neither failure was seen in a run.

**Cause.** The tests alter the first suitable call of a run with three miners, which can fork.
`omit_reorg_notice` left a real notice in that call, and `forge_confirmation` could select an orphaned block whose payload was never recorded. Neither is then a violation.

**Fix.** The first removes the notice, and the second selects a recorded block. The expected violations are unchanged.

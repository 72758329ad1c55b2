# Two casts of heights on 32-bit platforms

A model that read the planner suspected the first. The search for the same mistake found the second. Neither was run in WebAssembly.

- **The fork search** cast its step to `usize`. Two claims above height 2^37 give a step that is a multiple of 2^32, and `step_by(0)` panics. It now counts in `u64`.
- **The verifier** cast the number of blocks after a fork. A forger could choose a height for which the truncated count of unopened blocks is 0, which leaves only the fewest samples of an audit. The conversion now saturates.

No test fails without these changes on a 64-bit machine.

The same reader suspected an overflow in `sample_count + allowance`. It is unreachable, because the allowance is 0 from 580 samples on. The sum saturates anyway,
and `a_stored_chain_with_exactly_the_winners_work_causes_no_overflow` covers the largest count.

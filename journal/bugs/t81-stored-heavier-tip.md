# T81: a wallet that had adopted an undrawn machine's heavier tip refused afterwards

Found by a model that tested the fix of [T69](t69-partition-hides-heavier-chain.md) and wrote none of it.

**Symptom.** In a partition with only the entry on the heavier side, a wallet's first sync adopted that side, and each later one refused with `below_stored_work`.

**Cause.** Advisory tips were examined only against a tip that had met all other conditions, and no drawn tip reached the stored chain.

**Fix.** Before that refusal, the planner examines the advisory tips that reach the stored chain against the heaviest drawn one. Promoting them at once would have been simpler, but would let a stalling entry block the wider draw.

At first that included the monitors when most of them are heavier than every drawn peer. In `monitors-shallow-fork.toml` such wallets then verified the honest tip, which no peer claimed, where the scenario and the checker require a refusal. They now refuse, as a wallet without that chain does.

**Test.** `a_client_with_the_heavier_sides_chain_keeps_following_it`.

# T69: wallets verified the lighter side of a partition

Found by a model that tested partitions and wrote none of the product.

**Symptom.** With two of three monitors on the lighter side, 10 of 10 wallets verified the lighter fork after replies from the heavier side. Two cut-off peers sufficed.
Cases: `partition_hides_heavier_chain`, `monitors_exclude_peers_with_heaviest_chain`.

**Cause.** The monitors marked the other side as down, so no sync drew it. And a sync ignored the tip of every machine that it had not drawn, even its entry's.

**Fix.** The tips of undrawn machines are [advisory](../advisory-tips.md). The floor can also start its audit at the fork with a claimed tip. Before, it had only genesis, so the heavier side could not beat the monitors.

**Result.** Both cases pass, the first also without entries and without monitors. The second verified the miner's tip 12 times of 12.

**Tests.** `decision/monitors/partitions.rs` and `undrawn_machines.rs`.

**Cost.** See [advisory-tips.md](../advisory-tips.md#costs). No format or message has changed.

**Open**, found by a model that tested the last fixes and wrote none of them. The cases are in `cases/open`.

- `add_attested_claim` stores a monitor's heavier tip only for its first machine. With an IPv6 address listed first, an IPv4 phone verified the lighter tip in 24 of 24 syncs.
- The 5 s apply to each round, so a staller's total is 30 s. One delayed attested syncs by 10 s, and unattested ones by 19 to 23 s. No test bounds that total.

# T69: wallets verified the lighter side of a partition

Found by a model that tested partitions and wrote none of the product.

**Symptom.** With two of three monitors on the lighter side, 10 of 10 wallets verified the lighter fork after replies from the heavier side. Two cut-off peers sufficed.
Cases: `partition_hides_heavier_chain`, `monitors_exclude_peers_with_heaviest_chain`.

**Cause.** The monitors marked the other side as down, so no sync drew it. And a sync ignored the tip of every machine that it had not drawn, even its entry's.

**Fix.** The tips of undrawn machines are [advisory](../advisory-tips.md). The floor can also start its audit at the fork with a claimed tip. Before, it had only genesis, so the heavier side could not beat the monitors.

**Result.** Both cases pass, the first also without entries and without monitors. The second verified the miner's tip 12 times of 12.

**Tests.** `decision/monitors/partitions.rs` and `undrawn_machines.rs`.

**Cost.** See [advisory-tips.md](../advisory-tips.md#costs). No format or message has changed.

**Narrower variants**, found by models that tested those fixes and wrote none of them. Each has a test in `partitions.rs`.

| variant | cause | fix |
|---|---|---|
| With an IPv6 address listed first, an IPv4 phone verified the lighter tip beside a heavier monitor, 24 times of 24. | Its attestation became the claim of only its first machine. | It is the claim of each, also of those that a lookup adds later. |
| A phone without UDP missed a heavier entry. | The entry got one hello by datagram, and the next hedge went to a peer. | A listed entry that has missed its hello is asked for its claim like a *down* peer, by the carrier that works. |
| At 10% loss, an entry or a *down* peer with a signed heavier claim was late. | Too few repeats fitted its deadline, and the third moved the next round to TCP. | See [packet loss](../advisory-tips.md#packet-loss). |

On real processes, none of 240 syncs at 5% or 10% loss verified the lighter tip after an answer of the heavier entry. One did to which that entry never answered.

[T88](t88-starved-down-peer-was-late.md) fixed heavier peers without CPU time under load, and [T89](t89-failed-udp-made-heavier-peer-late.md) a phone whose UDP fails.

**Open**, each with an expected failure there: a pause or a long queue at only the heavier side, and loss without UDP if only marked peers are on that side. See [what cannot be told apart](../advisory-tips.md#what-cannot-be-told-apart).

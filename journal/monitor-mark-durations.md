# Which offences earn a long mark

Two groups of bugs pulled in opposite directions. Stallers arranged to get marks of 10 s ([K26](bugs/k26-evasions-of-marks.md)), and honest peers got marks of 10 minutes ([K18](bugs/k18-honest-peers-get-long-marks.md), [L13](bugs/l13-drains-halve-capacity.md)).
A long mark on one honest peer of 24 raises the others' load by 17% (9 of 23 are drawn instead of 8 of 24). On nine, it raises it 2.6 times. So a rule may err on a single key, but not on an event that hits many.

The options were judged by counterexamples, not by measurement.

| option | result |
|---|---|
| A failed audit without any silence starts at 10 minutes (release 0.5.0) | The staller chooses whether that holds. And a monitor's slow download escalated without any audit. |
| Every unserved claim starts at 10 minutes, and is taken back if its tip arrives | Chosen. Only real blocks can arrive. A slow download hits many keys and is taken back. An orphan hits one miner. |
| A drain never counts as a repeat | This was the first guess, because a drained peer blocks nobody. But a wallet asks an unready peer directly, so one that drains for relays and ignores wallets delays them in 2 s of every 13 s, for ever. |
| The same, but any failure soon after the drain revokes that | Silence towards wallets is no failure that a monitor sees. It also needed a second list of failures for each key. |
| Three drains count as no repeat | Chosen. It covers an upgrade, its rollback and a second try, and bounds what a hostile peer gains without further rules. |
| A gentler series for all causes | Seven keys that take turns slow 2.6% of the syncs with 10 s and doubling ([monitor-marks](monitor-marks.md)). |

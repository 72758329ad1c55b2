# K26: further evasions of marks

Found by a model that compared the journal with the known issues, and wrote neither. The first three were reproduced on the judge's virtual clock.

| evasion | result |
|---|---|
| A miner shows withheld blocks only to wallets, and a fast chain overtakes each within 3 s | Fixed. The time for which a forwarded tip stays unserved, beyond 1 s, counts as failed time if that tip never arrives. |
| A staller drops a probe, so that its failed audit does not count, and gets a second turn | Fixed. Any unserved claim gives 10 minutes, which are taken back if the tip arrives. |
| A staller drops TCP, and stays *down* instead of *faulty* | It now gets the same 10 minutes, which double. It cannot be *faulty*, because a starved honest miner behaves alike. |
| A peer is unready only to wallets, and gets a second turn | No fix. Its first signed claim equals that of an honest restart, which any hostile peer can collect and forward. Its second turn costs 10 minutes. |
| A peer's second machine ignores only wallets, and delays them by a window | No mark is possible. Silence leaves no signature, so anyone could forge the complaint. Letting one machine answer for its peer would weaken promise 1: a lagging replica would hide the current one. A relay cannot prove which machine it asked, because they share a key. |
| Entries get no marks | A mark would not help: a wallet learns the marks only from an entry. |
| Each key's first offence makes syncs refuse for about 4 s | No fix. Until an honest miner's tip has had time to arrive, the two look alike, and the wallet must not ignore a drawn claim. One sync now reports all its stallers ([T74](t74-harmless-claims-use-up-complaints.md)). |

**Cost.** An honest miner whose tip is unavailable for 3 s and is then orphaned is *down* for 10 minutes, also after a crash.

**Tests.** `blocks_that_are_shown_only_to_wallets_mark_their_miner_although_each_is_overtaken` and `staller_that_drops_probes_gets_no_second_turn`. `second_machine_that_ignores_only_phones_delays_no_sync` is an expected failure.

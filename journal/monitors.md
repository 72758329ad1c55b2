# Monitors: the wallet's side

[monitor-marks](monitor-marks.md) has the monitor's own rules.

## Problem

Release 0.4.0 had a wallet infer everything from silence. That left two faults, which no rule inside one call can remove:

- A staller looks like an honest peer that claims and dies. One staller of 24 made 31 to 34% of the syncs refuse, and seven 96 to 97%.
- An unheard honest peer looks like a dead one, so a lighter fork won (T7, T8, T16, T28, T43, T46, T48). About 3,700 lines of detectors only narrowed that.

Only information from outside the call helps: who should not be drawn, and how much work exists.

## Options

| option | result |
|---|---|
| Refuse a winner whose work grew too slowly, which needs no trusted party | Rejected on a model. The simplest sound rule gives 14 bits against a 30% miner, 2 with a clock that lags 6 h. It costs 82 KB after 3 days offline and 190 KB after 6 months. On real proof files it passed forks of 120, 250 and 500 blocks, and a false stable tip needs 33. It refused an honest chain after a pause of 9 h, and 4 to 29% of the syncs on five of the real hash-rate histories with an anchor of 6 months. |
| `supporter_count` as the default | Twelve hostile peers then beat a slow honest one. It stays for lists without monitors. |
| One monitor is enough | One stolen key or one fault decides alone. |
| A gossiped status that expires by the clock | A phone's clock becomes part of the promise. |
| Release a convicted peer's claim within the call | It breaks promise 2 whenever a monitor is wrong. |
| **A majority of monitors, fresh through the relay's nonce root** | Chosen. A monitor signs once for each batch of each relay, so its load does not grow with the phones. |

## What a review of the design changed

A model that wrote neither the design nor the code looked for counterexamples before anything was built.

- **"Near" did not imply promise 3.** With an exception for recent ancestors, an ancestor of one correct monitor's tip could be lighter than another's on a sibling branch.
  The floor now has no such exception. The price is one repeated request when a block reaches the monitors before all drawn peers: a test has that under 1 s at 100 ms.
- **A restart could forget an unheard peer.** A hostile peer can force a restart, and a new list was drawn afresh. With monitors the drawn set now only grows, and marks are applied once, before the draw.
- **Roles could be stripped.** Release 0.4.0 rejects unknown keys, so a form without roles must exist, with the same version. The review proposed a second signature and an order on the two forms.
  Instead, the 64 bytes that held the signature for 0.3.0 now hold a marker and the hash of the roles. 0.4.0 covers that field with its own signature check and ignores its content, so a list needs one signature, and a stripped list shows that it is stripped.
- **An unsigned claim is a hole either way.** If it counts, a staller uses it and no complaint is possible. If it is dropped, promise 2 fails. So with monitors every reply that can carry a new claim is signed, "unknown tip" and the queries included.
  Polls are still open (T64): their nonce would derive from a challenge that is older than a monitor accepts.

One finding was rejected. It proposed to adopt without the floor whenever every drawn machine is heard, so that one compromised monitor has no veto beside a dead one.
That state has no correct majority, and the rule would let a draw of only hostile peers win although the monitors have been heard. Such a draw is now widened until it has the attested work.

## Costs

At first, an attested sync took 4 round trips and a relay's delay: hello, attestations, claims, data. [The last section](#attestations-with-the-hello) has the way to 2.
A returning phone without UDP also loses the update that came with its first claim.

Entries are asked in steps of 1, 3 and 4, each after 300 ms. Asking them one by one, as first designed, would take up to 2.4 s for 8, above both latency targets.
These requests bypass the table's timers, because the retry policy treats every machine with a cookie as a drawn peer.

## What the simulator changed

A model that wrote none of this code added monitors and entries to the simulator. Its monitors mark by a probe and by the complaints that arrive, not by a peer's role, so a fault that escapes both shows.
It found no wrong tip, but these needless refusals and missed targets.

| case, at 24 peers and 100 ms | before | cause and change | after |
|---|---|---|---|
| The link comes up after 5 s, or blocks UDP and resets half of the connections; 4 stallers are marked | nearly all syncs refused, and 6 of 25 | The 2 s before a draw without marks ran while no entry had replied. They now start at the first reply, the steps start again, and they keep the carrier that has replied. | no refusal |
| 7 peers show a close race only to phones | 30 of 30 refused | The sync ended before a complaint was due, so nobody was ever marked. A race is now reported at once. | no refusal once marked |
| 7 peers claim the honest tip, withhold its data and ignore requests as entries | p99 2.8 s | No monitor can mark them, and the doubling delay for an overloaded majority applied. An attested sync without overload marks now hedges its first rounds in pairs. | p99 1.55 s; 1.74 s if they are nearer |
| 7 stallers ignore requests as entries | p99 1.45 s | Steps of 1, 2 and 5 begin with three hostile entries in 1.7% of the syncs. That left no time for the case above. | p99 0.95 s |
| A phone that has used UDP before loses it | over 4 s, or a refusal with resets | It took the silence for an overload, although its attestations had just come over Noise. It now connects at once. | under 4 s |
| One slow but timely peer has the block that the monitors attest | refused after 13 s | The timeout of the floor ran for that block's parent. It now waits until the heavier tips have stalled. | adopted |

Counting the 2 s from the start of the first answered request failed: a connect from before the outage completes late, and the time had then passed.

One limit stays. An attestation names no block deeper than k, so a heavier winner is audited from genesis against a monitor on a deeper fork, which is rarely affordable.
After a deep reorg, a sync therefore waits until a majority of the monitors has followed it.

## Attestations with the hello

The new scheduler asks for the data with the claims, which left 3 round trips. It also hedges a returning phone's hello only after 0.6 s, because faster hedges collapsed overloads.
So with two dead peers of 24, 8% of the syncs took over 1 s, and `monitors-dead-peers` had a p99 of 1.11 s.

| option | result |
|---|---|
| Remember the marks, and avoid those entries | Not built. A phone that returns after days does not know who has died since. |
| Two hellos at once | Not built. The [scheduler](scheduler.md) lost capacity with a second entry. |
| Request the claims together with the attestations | Not built. A marked staller's claim would arrive, and no mark removes a claim. |
| One reply with the status and the attestations | Not built. It saves one more packet, but the relay's delay would enter the round-trip estimate, and a slow monitor would trigger hedges. |
| **The hello carries the request, and a second datagram answers it** | Chosen. At 100 ms the median fell from 411 to 310 ms and that p99 to 0.95 s, with one packet less. The hello grows from 129 to 418 bytes, to pay for the reply. |

A node relays for an unproved address only if it admits the hello at once and no other hello waits. A phone with a ticket asks with its cookie, as before.

- The first version answered "unavailable" if the attestations exceeded one datagram. One compromised monitor with 104 marks could then have slowed every sync. The entry now omits the largest.
- A flag byte in the hello reply changed the population model's overload from 84% to 39% verified, although that model has no monitors. It is chaotic: before the change, seeds 1 to 4 gave 84, 30, 96 and 31%.
  The flag is now in the type byte, which restores the first seed's run and improves nothing.
- With earlier claims, a block that reached the monitors 450 ms before the peers missed the first refresh and widened the draw. The first two refreshes are now 250 ms apart.

| other case | before | change | after |
|---|---|---|---|
| A proxy with a round trip of 1.5 s, whose relays fail | 20 s; 18.5 to 23.5 s with the new hello | The direct connects waited for tokens, or for a second entry. On an idle network they now start together. Starting them with the relay request would give 11.6 s, for 11 connections in every sync. | 11.6 to 13.5 s |
| The phone has stored the heavier tip of a partition's marked minority | `below_stored_work` | The exclusions end before that refusal. Ending them sooner would draw stallers whenever the drawn peers lag by a block. | verified |
| The list has changed, and the monitors are gone or the wallet uses a proxy | one refusal | Any unattested sync with a publisher takes the version from a hello. | none |
| Every drawn peer stalls on its own tip | refused after 45 s | It refuses once all have timed out, unless the network is loaded. One shared tip still takes 45 s: its rounds get no full attempt, and it looks like an outage. | under 20 s |
| A hostile entry corrupts its data while the honest nodes are busy | 0.8 and 1.6% of `monitors-mixed` refused at the deadline | Its round was neither repeated nor ever overdue, so no other peer was asked. Such a round now counts as abandoned. Only runs that lacked CPU time showed it. | none in the simulator |

The p99 of 0.95 s was one run of three. On cores with more competing load, it was 1.09 and 1.12 s. Many syncs then take their claims by relay, which costs 100 ms, probably because one delay keeps a node busy for a minute.

# Advisory tips

**Problem.** A sync must not verify a lighter tip while a listed machine offers it a heavier one ([T69](bugs/t69-partition-hides-heavier-chain.md)).
But marks exist so that a staller blocks nothing, and an entry is trusted for nothing. So those machines must count without a veto.

## Options

| option | result |
|---|---|
| Draw every machine that answers. | Not built. One hostile entry would block all its wallets. |
| Add the claim to the evidence, and drop it when it is late. | Not built. The planner would widen the draw, complain and report a close race for it, and one forger could exhaust the header budget. |
| Examine it apart, once a tip has met all other conditions, and promote it if it is really heavier. | Chosen. The planner never sees a hostile claim, and decides between promoted ones as before. |

## Rules that a review of the design changed

A model that had not written the design read it for holes.

- A valid proof shows no real work. A claim stands only after 48 samples past a fork point that is located to 1/32 of the *winner's* blocks. A forger chooses the number of its own.
- Once promoted, a claim has full windows and can cause `close_race` or `header_budget`. Only a lighter one cannot.
- Each machine has its own deadline and a limit on the total, so a drip of replies costs at most five timeouts. A forger fails within 4 + 12 samples, which bounds its headers without a second budget.
- A sync waits for every *down* peer that it asks, also for one or two. Otherwise the more distant side always loses the race.
- It asks 8 instead of 3 when idle. With 7 dead peers and 2 on the heavier side, 3 would miss that side in 42% of the syncs.
- A drawn peer's claim of the same tip does not excuse a machine: a hostile one can name false ancestors for it.
- A key that is drawn later takes its claim along. A promoted key is not drawn, so it cannot bias the draw.

## Wrong guesses

| first version | what showed it | now |
|---|---|---|
| Four round trips for each answer, with unused time carried over | 31.8 s through a proxy against a limit of 14 s, and a p99 of 3.0 s against 2 s | One round trip and 250 ms for a round, and a repeat after 150 ms |
| The first samples wait for the winner | 15.6 s through a proxy; 1.07 s over TCP against 1 s | They leave as soon as a distant tip is known |
| A screen goes to one claimant at a time | Seven hostile claimants took turns for 2.1 s | Small rounds go to all |
| A missed deadline needs no control | An outage of 0.5 s gave the lighter tip in the simulator | A hello to another machine, and new requests after an outage |
| The *down* peers are those that the draw has excluded | A model that extended the checkers saw lighter tips after late marks, in unattested syncs, and with all monitors on the heavier side | They follow each attestation, and an unattested sync asks the monitors |
| Under load, 1.2 s more, and only for a machine that says it is busy | In a burst on real processes, 3 to 6 of 238 syncs verified the lighter tip after a signed heavier claim. The two heavier nodes got every audit, and were the slowest before they said so. | 5 s for each round after any sign of load. Six marked stallers then cost a busy network 6.1 s a sync instead of under 2 s (T75). A wrong tip is worse. |
| An attestation is no claim | A model that tested the fix got the lighter tip 30 times of 30 beside one monitor that attested a lead of 50 blocks | It is one if it is heavier and not near |
| One repeat of a request | At 10% loss, 22 of 300 simulated syncs by datagram and 53 over TCP dropped an honest entry | Up to 8 flights to an unmarked machine, and 1.5 s for TCP after a first answer: 5 and 4. With 5 s for TCP it was 2, but forgers then cost 7 s. |
| Two addresses of a *down* peer | Two IPv6 addresses hid its IPv4 one | Eight |
| 400 ms for a claim over TCP too | A heavier side 280 ms away was dropped after its connect | A completed connect adds one timeout |

## Packet loss

Lighter tips in 300 simulated syncs at 10% loss each way, counting those that have the heavier side's claim. That side has one machine. Each row adds to the one above.

| change | entry, UDP | entry, TCP | *down* peer, UDP | *down* peer, TCP |
|---|---|---|---|---|
| before | 5 | 4 | 32 | 11 |
| 400 ms more and 12 flights for each round; over TCP 3 s, or 1.5 s if marked | 0 | 0 | 4 | 7 |
| No time for a marked machine's first round, but repeats every 40 ms from its start; 2.1 s over TCP | 0 | 0 | 3 | |
| Marked machines share 16 flights; 400 ms more for a partial answer after a first round | 0 | 0 | 2 | |
| No full attempt at a machine that answers datagrams | 0 | 0 | 0 | 11 |

The second row broke seven tests of the time that stallers may cost, for example 15.5 s through a proxy against 14 s. Three guesses about the last failures were wrong: the limit on flights, a slow repair, and too short a deadline.
A trace showed the cause. The third flight added a connection, the next round took that connection, and one lost segment outlasted a deadline that was made for datagrams.

A *down* peer that has not answered got two datagrams, because all syncs ask it when it returns, and 3.6% missed its claim at that loss. On an idle network it now [gets five](bugs/t88-starved-down-peer-was-late.md).

## A live *down* peer

Behind idle listed entries, every sync asked such a peer directly, at 4 to 13 times its packet limit. So a listed entry now relays that claim also without a load, and only an omitted peer is asked directly.
That delays the question to a dead peer until the relay's answer. An entry that is over k blocks behind the monitors is not asked for it: with it, hostile entries beside two stallers gave a p99 of just over 2 s.

## The entry's own claim

After a queue, the tip in an entry's hello is outdated, and a retry with a kept ticket has none. On a cluster that cost 0.54 direct claim requests a sync.
The relay request now names such an entry, and any other peer that has given a ticket. That adds no packet. A first version named them under any load, although those hellos are fresh, and one of 650 simulated syncs during an outage then missed its deadline.

## What cannot be told apart

An overloaded honest machine and a staller can give the same ticket. If tickets were always awaited, a marked staller would have its veto back. If never, load would hide the heavier side.
So they are awaited while an unmarked machine reports a load. Then a hostile marked peer can cause `overloaded`. Otherwise a ticket gets 5 s, and an honest side with a longer queue is not heard.
Until that ticket is due, the two send the same bytes apart from the signed header, which costs one block. So `a_long_queue_at_only_the_heavier_side_gives_no_lighter_tip` and the "tickets" peer of
`hostile_down_peers_have_no_veto_and_cost_little_time` cannot both pass. Serving a first screen outside the queue would separate them, but a node with a long queue has no time for every wallet's screen.

The monitors can separate them if they reach the peer, and then [name it as faulty](bugs/t75-marked-stallers-delay-syncs.md). A staller that drops their probes looks to them like a partition, and keeps its 5 s under load.

Over TCP, a segment that is lost twice delays a round by 0.9 s, and the client sees only silence. A marked staller is as silent, and may cost a phone without UDP 4 s in all. Its first round so has no time for that.

A dead peer looks like a distant one until its deadline, so each sync waits 0.3 s longer. Without that wait, a heavier side 300 ms away always loses the race.

A lighter tip with 95% of the winner's work would need 900 samples. The winner then shows 80%, so against that machine a forger with 84% of the honest hash power can pass. Against a drawn peer it cannot.

## Costs

| sync | 0.5.0 | now |
|---|---|---|
| No marks: 8 syncs of `simulate replay --blocks 20000 --experiment denial 12` | 254 to 963 ms | the same times, bytes and datagrams |
| One marked staller and two dead peers, median of `monitors-compromised.toml` | 310 ms | 686 ms, before the link check |
| Two dead peers, median of `monitors-dead-peers.toml` | not run | 663 ms, against 332 ms while all were healthy |
| 7 marked peers of 24, simulated p99 | at most 2 s | 1.0 to 1.9 s in 26 attacks; 2.6 to 2.95 s in three that flood or delay at random (T75) |

The scenarios ran on a machine with a load average of 36 to 117, where 0.5.0 missed their p99 targets too. So their p99 is unmeasured.
A wait of 0.4 s after two lost hellos probably exceeds the 999 ms of the first two.

[T75](bugs/t75-marked-stallers-delay-syncs.md) has the later changes. The slowest of those syncs find an entry only after 0.8 to 1.15 s. A shared deadline that fits the remainder would also end the examination of an honest side, which takes about seven round trips.

## Known gaps

- Under load no link check runs. A *down* peer's two datagrams can so be lost to the client's own link.
- If a hostile drawn peer claims the same lighter tip as an honest undrawn machine, its false ancestors can move the start of the winner's audit. This is from reading, and was not reproduced.

## Cost on an idle machine

Release builds of 0.5.0 and d69f328e ran alternately, three times each, on a 32-core machine that did nothing else. Each run had the three scenarios at once, on 10 cores each, with `--blocks 20000`.
The figures cover whole runs, so those with monitors include the time before the marks. No run had a violation. The build has all the wallet's fixes of that commit, so no difference is attributed to one of them.

| scenario | 0.5.0 | d69f328e |
|---|---|---|
| `reorg-burst`: median ms | 423 to 425 | 431 to 433 |
| its p99 ms | 1,810 | **2,410** |
| `monitors-dead-peers`: median ms | 309 to 310 | **633** |
| `monitors-stallers`: median ms | 342 to 350 | **717 to 724** |
| its refusals, of 2,604 | 207 to 217 | 218 to 229 |

The p99 of `reorg-burst` grew by exactly one round trip of its slowest phones, which have no monitors. [L50](bugs/l50-reorg-after-hello.md) has the cause. One run of the new build took 98 s instead of 61 s, also for an unknown reason.

# L30 to L34: gaps that single events and further seeds show (open)

Found by a model that measured the network under load and fixed none of it. [single-events](../single-events.md) has the runs. Each open id has an expected failure in the simulator's `population.rs`.

| id | symptom | cause, as far as it is traced |
|---|---|---|
| L30 | Of a burst of 100,000 syncs a second for 2 s, seeds 1 to 8 verify 100, 81, 44, 84, 47, 99.8, 90 and 97%. The test had only the first. | [Fixed](l30-relay-without-a-recent-reply.md). |
| L31 | With a power loss every 2.5 s, those seeds verify 82, 65, 57, 81, 73, 86, 79 and 50% of the load meanwhile. The test needs 60%. | [The same](l30-relay-without-a-recent-reply.md). |
| L32 | Behind entries with monitors, a peer that returns after a crash gets several times its limit of packets. | Every sync asks a *down* peer, and does so directly while no relay hears it. |
| L33 | While every phone has an old list, the p99 of a network without entries stays above the normal one: 3.2 s against 1.1 s in one simulated seed. [L55](l55-list-connections-collapse-entries.md) fixed it with entries. | Each phone downloads the list, and then starts its sync again. |
| L34 | With entries and no monitors, a list that removes a peer made 6,304 syncs refuse. That peer got 9.5 times its limit, and the others over twice. | An entry stops relaying the peer when it adopts the list. A loaded sync without monitors still draws from its old list, and attempts the omitted peer. |

Relays now [keep the delisted peers](l34-delisted-peer-is-not-relayed.md).

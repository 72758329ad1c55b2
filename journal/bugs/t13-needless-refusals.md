# T13: needless refusals and delays (partly fixed)

Found by the simulator, and by a model that read the tests' history and wrote none of the product.

**Symptom.** Hostile peers can delay a sync beyond 20 s, make it exceed 600 headers, or send it over 100 KB of unrequested datagrams.
Some [simulated syncs](../../docs/simulation.md) refuse for no cause that the check accepts.

## Needless refusals

`simulate forks --trials 400 --syncs-per-trial 100 --maximum-depth 5000`, with an unchanged check:

| reason | before | after | cause, in the syncs that were replayed |
|---|---|---|---|
| `too_few_peers` | 60 | 11 | [T50](t50-filtered-datagrams.md) |
| `deadline` | 19 | 11 | T50, [T51](t51-large-audit-deadlocks.md), floods of 2 MB or more, and machines that get no full attempt |
| `no_verifiable_proof` | 7 | 11 | Nothing has answered. That looks like an overload, so the phone tries few peers. |
| `silent_higher_claim` | 7 | 3 | Filtered replies, and peers that send garbage and stall. |
| `header_budget` | 2 | 0 | The draw went on to 80 or more peers, most of them hostile. |
| `close_race` | 2 | 2 | Seven `near-claim` peers; not examined. |
| of 40,000 | 97 | 38 | |

"After" includes the limit on connects without UDP, which landed meanwhile.

## Delays and headers

Each fix is in the plan, and changes no timeout. Its test was an expected failure, or fails without it.

| cause | fix | result | test |
|---|---|---|---|
| A changed claim was heard only with the request for fresh support, after the first stall. | With `supporter_count`, prompt peers are asked again once a slow round has been pending for 1 s. That applies to rounds from the first 6 s, and costs a datagram for each peer. | 24.0 to 15.5 s; 21.5 to 18.4 s | `stallers_with_slow_connects_...`, `false_claims_at_the_ends_of_two_windows_...` |
| A default sync replaced peers beyond 32 in search of supporters, which it cannot use. | It stops at the widened sample. | p99 of 637 headers to at most 600 | `distinct_forks_cost_at_most_600_headers_...` |
| The rival of a close race was compared with the other tips after its 48 samples. | Both run together. | 1.12 s to under 1 s | `seven_hostile_peers_of_twenty_cause_no_refusal_...` |
| A default sync finished the disputes among lighter tips, although a stalled heaviest tip already forced a refusal. | From 15 s on it refuses once that tip has answered nothing for 12 s. It then names only the heavier stallers. | With 7 of 20 hostile, at most 36.2 to 25.3 s | `a_slow_rival_does_not_delay_the_refusal_...` |
| A miner died with a tip that no other peer had. The others were asked again only once, when it stalled. | While only stalled tips near the winner block a default sync, it asks six claimants every 2 s. It still refuses if they gain no block in 12 s. | A refusal to a verified tip | `the_orphaned_tip_of_a_dead_peer_...` |

## Still open

Each has an expected failure whose message begins with `T13`, except the scenario.

- **Seven stallers in turn: 37.7 s.** Support must be newer than the last stall, and a peer that has yet to lie looks like an honest one. Asking only 12 of the
  other 19, 18 and 17 still meets the next liar three times in a row in 30% of the syncs. Each liar has the 5 s of promise 1, so four of them exceed 20 s.
- **Claims at the ends of windows: 31.3 s.** Each of those peers takes 15 s from its request to its stall, within the timeouts of an honest one. The second is asked after 6 s. Asking it
  by 1 s would widen every sync that has one silent peer. Not built.
- **The maximum of `simulate delay`.** With 90 of 100 hostile, too few answer or slow rounds last until the deadline. Only a shorter deadline would end those by 20 s, and it would end slow honest syncs too.
- **`hostile-third`: p99.9 of 24.1 s.** One forger answers each round after 4.6 s and replaces its tip. Failed attempt: sample the replacement after the replaced tip's fork point in its first round.
  The replacements fork elsewhere, so the slowest of 60 simulated syncs rose from 18.1 to 22.7 s.
- **Unrequested datagrams: 446 KB.** A phone cannot refuse a datagram before it has arrived. Closing the socket would only hide the bytes.
- **Slow peers on many sibling tips.** See [the scenarios on saturated cores](flaky-saturated-scenarios.md).

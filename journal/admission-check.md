# Checking the promises of admission on real processes

A model that wrote none of the code checked the promises while the sync moved onto the [scheduler](scheduler.md). No run had a wrong tip,
a false `not_sent` or a false `not_found`. The faults were in refusals, and in overloads that collapse. Each figure is from one run on three cores of a busy machine.

## Method

The network is that of `scripts/measure-overload --quick`. Beside its load, wallets of the Python package made syncs, first sends and confirmations, by UDP, with UDP blocked
and through a SOCKS proxy with delays of 0.2 to 1 s. Each wallet had its own address and one proxy for each node, which recorded every packet. The proxies were throwaway code, and are not in the tree.

- **On an idle network**, with 24 honest peers, 7 on a fork, a staller and 3 monitors, the proxies played queues and hostile entries. Those refused, lured, repeated short waits,
  omitted, said "unavailable", sent one byte with each wait, or named false lists and tips. They had the nodes' keys, so they gave waits over Noise too.
- **Under load**, 96 calls a second ran for 70 s, with two bursts of 720 for 12 s and two reorgs. Three peers were killed, and two of them returned with an empty or an old disk. One was paused and one cut off.
  Two monitors lost their disks and one was paused, so that only one ran for 6 s. A refused wallet retried with the same client after `retry_after_ms`.
- **The checks** read the proxies' records, the nodes' event logs and the final chain. `superblock check` read the load's histories.
  As a control, a false tip, a false `not_found` and mined `not_sent` transactions were planted in a record, and each was reported.

## Bugs

| trigger | result | state |
|---|---|---|
| The first entry says 900 s, and the others are idle. | `overloaded` in 28 of 128 calls at 20% loss, and in 40 of 40 with an honest round trip of 0.8 s. Silence after the further hellos counted as an overload. | Fixed: 0 of 168. |
| The honest wait is 60 s, and 7 of 24 entries say 900 s. | 18 of 72 refusals advised 900 s, because `wait_limit_ms` kept the honest entries silent. | Fixed: 1 of 72. |
| Those 7 repeat waits of 0.4 s. | Every lured sync refused at its deadline, and advised 0 to 1 s. | 2 of 32 still do. Lured syncs still refuse only after up to 18 s (L9). |
| 7 of 8 peers are on a fork, and the honest one says 60 s. | It is named in `stalled_peers`, also if the monitors attest its tip. | With an idle honest entry and monitors, 8 of 8 now verify. Without monitors it is open (L9). |
| The honest entry is busy, and a staller gives tickets. | The first fix of the last row left it unnamed in 13 of 16 syncs. | Fixed for attested syncs. |
| The only honest node that a wallet reaches is an undrawn entry. | The drawn peers' fork won in 7 of 80 calls. No promise was broken, but that node had been reached. | Fixed: entries follow the order of the draw. |
| 56 machines make hundreds of claims. | 15 to 24 s of CPU time, against 1.5 s before the scheduler. | 2.4 s now. But with `supporter_count` one sync of two refused, where the old client verified. |
| A send presents its ticket to a silent, busy entry. | It spun for up to 1.1 s. | Fixed in dde2ea0d, and not measured again. |
| A confirmation's search is deferred beyond the timeout. | `unknown`, without `retry_after_ms`. | Fixed in dc4c4ff7, and not measured again. |
| A sync through a proxy has no monitors. | It is never gated. | Open (L2). |
| A hostile entry answers in 0.1 s with a ticket, and the honest round trip is 0.8 s. | On dc4c4ff7, 1 of 8 syncs left one honest entry after another, and named 17 honest peers at its deadline. | Open (L9). |

## Runs under load

| run | commit | calls, and recorded ones | verified phones of the load | violations |
|---|---|---|---|---|
| 20 peers, 3 monitors, all faults, apps that retry | 332721fc | 23,867 and 515 | 3%, with no recovery | 0 |
| 10 peers, one burst, reorgs, apps that retry | 395bf554 | 15,262 and 588 | 100% | 0 |
| As the first, with 7 peers on a fork, bursts of 240 and no added cost per packet | 6e4e7236 | 12,283 and 536 | 100% | 0 |
| A rolling upgrade from 0.4.0 with a fifth of old wallets, at those lighter settings | de44a429 | 9,584 and 563 | 100% | 0 |

No monitor marked an honest key as faulty. In the third run, 11 recorded calls named an honest peer in `stalled_peers`, none after a ticket in a datagram; some peers were then dead or catching up.
That run also ended with 19 s without a block, at a mean interval of 2 s, so its last 16 sends were not yet mined. No log shows a cause, and a reading of the miner found none. It pauses while its node is unready; by chance alone, one interval in 13,000 is that long.

A retry keeps its position: all 680 retries of the load verified, and 43 of the 44 recorded ones were not refused as `overloaded` again. But a refusal comes at once only if the first ticket is too late.
With a timeout of 5 s, 39 of 44 took under 2 s. With 30 s, all 680 came later, at a median of 27 s.

The plain benchmark hides most of the collapse. At 720 calls a second, an earlier tree had a goodput of 124% of the capacity with 10 peers, 49% with 20, 44% with 10 and monitors, and 22% with both.
With the fork it verified 0.3%. In these runs the tunnel takes the nodes' core, so they get no time to give tickets.

## The checkers

A peer now counts as asked only after a request for its claim, because an entry need not be drawn. That was one exemption: `superblock check` passed a fork against a drawn honest peer
that got only other requests. It now also checks each peer that the client reports. The simulator asks the client whether the receiver of a round is drawn. That can only add obligations, and a skipped peer is still found by the order of the draw.

`simulate forks` and `simulate random-policy` ran 83,160 syncs on new seeds and four commits, with no wrong tip. They found two faults of the simulator, both fixed:
it lost the claim in a drawn peer's answer to a round, and it panicked if a step began between the bytes of an oversized message and the disconnect.

## Wrong guesses

- The simulator's first wrong tip was its own: it did not record attestations inside a batch.
- A first test of "named although attested" had no honest entry, so no attestation could arrive.
- A rolling upgrade at 96 calls a second collapsed within 12 s, before any burst, for both releases of the wallet. With packets that cost the nodes' core, twenty nodes of 0.4.0 that restart in turn may not carry that; the cause was not isolated.

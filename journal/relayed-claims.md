# Relayed claims: the phone's side

[relay-carrier.md](relay-carrier.md) has the node's side, and [relay-load.md](relay-load.md) the runs on separate machines.

## Problem

Version 0.3.0 held 13,000 syncs/s on 20 one-core provers while all was well. At 7,000, one power loss every 2 to 3 s made it refuse 52%. A sync needed eight
particular nodes, and answered their silence with repeats, connections and more peers, which kept them silent.

## Retry rules that failed

Each changed only the phone, and guessed the cause of silence from loss. These figures are from trials before the relay was built.

| rule | result |
|---|---|
| Back off, then probe a live peer before repeating | In a model with receive livelock, under 2% complete. |
| Back off, then start slowly from one request | On 0.3.0 nodes at 24,000/s for 20 s, 42% complete. |
| Sleep longer the more claims are missing | The same load: 17% complete. A model without livelock had drained at full capacity. |
| Sleep up to minutes, with three tries for each peer | In the model with livelock, a third of the capacity. |

## What relays gain by themselves

`superblock simulate population --scale 100` on the first relaying client, one run each. The control has nodes that omit every claim.

| case | verified with relays | without |
|---|---|---|
| 30,000/s for 20 s | 100%, p99 13.5 s | 2% |
| 100,000/s for 2 s | 100%, p99 12.7 s | 8% |
| power losses at 10,000/s | 100%, p99 6.2 s | 38% |

The model was too kind: the same client collapsed at 20,000/s on real machines. It took three failed connections as proof that the network was not overloaded, and an
overloaded node does fail connections.

## Hostile sources under overload

Seven nodes without a capacity limit answer first and omit everything. The other 13 get 30,000 syncs/s for 20 s, over twice what they carry. One run each, at scale 200.

| after an omission without a quorum | verified |
|---|---|
| two free requests per source, one to every omitted peer at the third backoff, and many connections | 5% |
| only backoffs, and one connection | 59% |
| the same with two connections | 46% |
| two connections, and one free request | 41% |
| two connections, and one request to every omitted peer at the fifth backoff; at the fourth | 24%; 20% |
| one connection, and full attempts delayed by one backoff after any loss; by two; for good | 44%; 37%; 14% |

Every request that is not paid for by an answer costs more than it gains. The last row was a wrong guess: loaded relays omit claims too, and only a full attempt ends such a sync.

The quietest rule has a price without overload. Peers that are slower than a relay's 400 ms are heard only directly, and needless refusals rose to 205 of 19,000 random syncs. So
omitted peers are asked at once for as long as more machines have answered directly than direct requests are unanswered, which is rare in an overload.

## Stripes

A claim could carry a part of the update, which saved a round trip for a phone that was offline for under about 4 hours. They were deleted from the client without a
side-by-side measurement. They cannot lower the 99th percentile, which belongs to phones with larger updates, and they needed padding and a second way to assemble an update.

## Links that pass only some replies

With the first 4 replies or one in 4, syncs took up to 21 s, because each lost flight chose another source and doubled the delay. Now a source that has sent a part of its
answer is asked again at once, a fourth flight moves to a connection, and three silent relays bring the first connection one backoff forward.

## The key of the relays' MACs

0.4.0 derived it from an exchange of the two Noise keys, which the Noise specification reserves for Noise. No attack was known.

| option | result |
|---|---|
| A third key for each node | No list carries it, so nodes would have to exchange and certify it. |
| Sign the request that opens a link | Each forged request costs a verification before the scheduler. |
| **An exchange of the two signing keys** | Chosen. Lists have them, and they are hashes of the private key. This also uses one key for two purposes; the documentation of `ed25519-dalek` supports it, advises a separate key, and cites an analysis. |
| Drop the old MAC at once | Relays between releases would work, but without their priority under overload, for as long as independent operators take to upgrade. |
| Always send both MACs | The Noise key would stay in use for ever. |

So a node adds the old MAC only for a peer that has sent one. One node of 0.4.0 and two new ones each opened both inbound links within 8 s. Nodes still accept the old MAC; remove that with the support for 0.4.0.

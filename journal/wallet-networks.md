# The wallet on real networks: dead machines, names, blocked UDP and slow links

## Problem

On 0.2.0 one dead machine cost 4.6 s at every draw, a decayed list could not recover, one dead name delayed every sync
by 1 s, IPv4 literals were unreachable behind NAT64, and a path of 1,280 bytes stopped a new phone.

## Results

Real processes, 4 million blocks, 20 nodes in one network namespace. A TUN device delayed each packet by 50 ms and
dropped those of dead machines. The machine was busy with other work, and the samples are small: these are not p99s.

| case | 0.2.0 | measured | runs |
|---|---|---|---|
| a whole peer is dead | 4.6 s at every draw | 4.03 s once, then 103 ms | 4 phones, 12 syncs each |
| 1 or 4 of 16 replicas are dead | no replicas | 103 ms, or 307 ms if a dead one is asked first | 40 syncs |
| 19 of 20 shipped peers are gone | never | 10.8 to 11.6 s in one call, then 103 ms | 4 phones |
| 7 of 20 claim more work and stall | 5 s at every sync | 6.5 to 7.1 s, then 205 ms | 6 phones |
| 7 of 20 serve the superblock fork | 1.0 s, 57 KB | 560 to 650 ms and 59 to 63 KB, then 310 ms and 7 KB | 8 phones |
| UDP is blocked, new phone | 960 ms | 815 ms, then 205 ms | 3 phones |
| 2% loss, new phone | 0.8 to 1.2 s | median 206 ms, slowest 636 ms | 120 syncs |

`scripts/check-mobile-network` (200,000 blocks, NAT64, 1,280 bytes) verifies a new phone in 4.5 s at 32 kbit/s and in
9.5 s at 16 kbit/s, and confirms a deep payment in 5.4 and 13.6 s. 0.2.0 reaches no peer there.

## Names

| option | result |
|---|---|
| Resolve all names before the draw, to group them (0.2.0) | One dead name costs its timeout at every sync, and the resolver chooses who is asked. |
| Resolve a name when its peer is asked | Chosen. A dead name is a silent peer, which the memory covers. Names are grouped by their text. |
| A DNS library that can be cancelled | Not built: Android and iOS do not expose their resolvers' configuration to one. |

`getaddrinfo` cannot be cancelled, so calls share a running lookup. A hanging name holds one thread per process, and up to 8 after [network changes](bugs/t57-lookup-of-the-old-network.md).

## Blocked UDP

A network has no identity that a library can read, and a timer is wrong for a phone that opens every few days. So the
state has one flag, and each sync on TCP sends two small datagrams beside it. Leaving the network costs one sync on TCP.

Wrong guess: that "no claim came by datagram" means blocked. A wrong signing key in the network file has the same
effect, so any well-formed reply now counts.

The first fallback took 1,195 ms and 31 KB, because seven peers whose connections had just started counted as silent
and the sync widened to the whole list. Holding that back gave 815 ms and 24 KB. The rest is 300 ms of waiting, 200 ms
for one peer to show that TCP works, 100 ms until the others are overdue, and two round trips for a 15 KB proof. Opening
all 8 connections at 300 ms would save 100 ms, and was not built because it defeats the pacing under overload.

## Small packets

Every connection announces a segment size of 1,220. Against 1,460 that cost 5 ms with UDP blocked and 15 ms in the fork
case (3 runs each). Clamping only after a stall was rejected: a stall counts against the peer, which may be the honest one.

## Slow links

The simulator passed at 16 kbit/s while real sockets failed, twice.

- A token bucket lets the first packet through at once, so the round trip looked like 2 ms. The download gave up after
  1 s and discarded its chunks when they arrived: undecided after 45 s and 91 KB. Late chunks now complete it. Scaling the
  retransmission delay by the best rate seen gained nothing (9.2 to 9.8 s against 9.3 to 11.4 s), for the same reason.
- A payment's 8 connects took over 7 s, behind the sync's repeated datagrams and their own repeated SYNs, and the timeout was
  8 s: 2 of 4 failed. Timeouts now follow the first claim's delay, and a connect is hedged once, not twice: 4 of 4.

A slow sync still leaves up to 35 KB of duplicates in a deep queue.

## The signed list

Fetching only after the decision never works if the sync uses up the caller's timeout, so a sync that lasts 4 s also
fetches in the background. It is not abandoned for the new list: whoever holds old lists could then restart the draw
whenever an honest peer is in it. Anyone can name a version, so at most four peers are asked, two per version, and one that does not
deliver is skipped for a day.

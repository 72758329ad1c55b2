# Where the time of the main job goes

**Questions for separate machines.** Two million phones in 20 s need about 140 cores of wallets, so one machine can run only a slowed model, in which ten nodes share a core.
Does admission hold at the real size, how near is it to the limit of twenty one-core provers, and what do the slowest phones wait for? How many entry cores carry 100,000 syncs a second?

## Method

Twenty provers of one core and 48 generators of four, each a virtual machine, with an MTU of 1,500 and 4 million blocks. Phones have an emulated round trip of 100 ms, and provers about 2 ms to each other.
A tenth of the phones are new, peers are uniform, and a 6-block reorg follows the first arrival by about 5 s. Each run starts with new node processes. A generator's phones share one address, like those of a carrier's NAT.
A user-space tunnel carries the packets on each machine's own cores, and processors differ by up to a factor of 2. `scripts/measure-breakdown` makes the tables. Each figure is one run.

The phases of a sync are the generator's *lag*, the *queue* with a ticket, the *claims* with all silence and hellos, and the *data* after the last claim.

## The limit

At 50,000 syncs a second, a prover handles 29,600 packets a second and is idle for 11% of the time. So it can handle about 33,000, or 30 µs each, of which the node's process takes 5.
A relayed sync has 12.1 packets, and a ticket adds 2.25. Twenty provers thus serve 46,000 waiting phones a second: **2 million need 43 s from the first arrival**.
In arrival order the last phone then waits for 23 s, which is the least p99.

## First table: 44449514

| offered for 15 s | 0.4.0: verified, p99 s | 44449514 |
|---|---|---|
| 19,000 or 20,000/s | 100%, 0.44 | 100%, 0.56; with monitors 0.92 |
| 25,000/s | 100%, 0.99 | |
| 30,000 or 31,000/s | 94% | 100%, 0.70 |
| 40,000/s | | 100%, 0.80 |
| 50,000/s | | 100%, 1.38 |

**Two million phones in 20 s, with a timeout of 90 s: 68.8% verified, the last after 109 s**, against the limit of 43 s. The others were refused as `overloaded`.

| phase | 50% by s | 90% by s | last by s | typical sync s | slowest 1% s |
|---|---|---|---|---|---|
| lag | 10.8 | 18.5 | 20.7 | 0.00 | 0.00 |
| queue | 58.2 | 81.7 | 106.7 | 46.1 | 65.0 |
| claims | 78.5 | 96.4 | 108.6 | 21.6 | 23.1 |
| data | 78.7 | 96.5 | 108.7 | 0.15 | 0.14 |

| until 90%, in % of the CPU time | computing | own system calls | tunnel | taken by the host | disk | idle | packets/s in, out |
|---|---|---|---|---|---|---|---|
| 20 provers | 5.5 | 5.0 | 53 | 23 | 0 | 13 | 21,600, 8,300 |
| 48 generators | 32 | 10 | 7 | 7 | 0 | 44 | 3,400, 8,900 |

All provers finished between 101 and 106 s, so no machine made a tail. They were busy with the wrong work, and then waited:

- **From 3 to 60 s the goodput was 1,000 to 7,000 a second.** A prover gets 5,000 hellos a second, which cost its process 35 ms. Their class had a seventh of the 140 ms that the tunnel leaves, so it answered 2,100.
  The silent phones repeated and connected: a sync sent 21 packets instead of 4, of which 8.6 were dropped datagrams and 7.1 dropped SYNs.
- **From 65 s the provers were 35 to 70% idle.** The calendar had been booked at the collapsed rate, with waits of 100 s. The last phones were last because of their tickets.

The model on one machine had shown neither cause, because there a node's own time is never the limit.

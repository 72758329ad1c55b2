# Relayed claims on separate machines

**Problem.** Relayed claims drained every overload in the simulator. On 20 real provers of one core, their first build was worse than 0.3.0: a p99
of 4.2 s at 13,000 syncs/s, and 18% verified at 20,000. [performance.md](figures-0.4.md#separate-machines) has the machines and the workload.

## Causes

On a saturated core the host withholds 30%, the tunnel and the kernel take about 55%, and the node gets 10% to 16%. The node spends 210 µs per sync,
and the prototype 80. In the collapse only a quarter of the node's time went to jobs.

Each comparison is a single run, and two runs differ by as much as some of the gains, with the number of blocks in them. Percentages are verified
within 10 s, at 18,000 syncs/s unless stated.

| cause | change | before and after |
|---|---|---|
| Each send lets the tunnel preempt the worker, so a turn of 1 ms held few jobs. | A preempted turn lasts up to 30 ms. | 20%, 44%, with a turn of 1 ms of CPU time and a newer client |
| Accepting and closing connections is outside the scheduler. | A starved node accepts 100 a second. | 44%, 84%, with a turn twice as long |
| Signing and verifying for other relays took a quarter of the time. | A starved node's batches are 150 ms apart. | 84%, 98%, at 200 ms and with the next row |
| One major fault moved admitted jobs to threads of lower priority for 30 s. | That time starts at 50 ms, and doubles. | 90%, 99%; the fork at 5,000: 34%, 89%; both with the next row |
| After a new block, no source had claimed the relayed tip. | A relay request names its source too. | not measured alone |
| A fifth of the relay requests were hedges. | The first hedge waits 250 ms longer. | 1.20, 1.02 requests per sync, at 400 ms |
| Relaying began about 700 ms into a sync. | It begins after about 300 ms. | at 15,000: p99 7.6 s, 1.1 s, with the three rows above |
| The kernel filter sampled a busy address's requests with a cookie too. | It starts only at 25,000 drops a second. | p99 6.5 s, 3.0 s, without any filter and with the row above |

**A wrong tip, from this work.** A source without a listed signing key returned its own newer claim, which the client could not verify and dropped. The
simulator found 3 such syncs in 38,000, and `6bc12d2` fixed it. Every key was listed in the runs below.

The two changes of timing raised the simulated p99 against 7 hostile peers of 20 from under 20 s to 20.5 s. They now apply only while all claims agree, and
the longer hedge only to the first relay request. That restriction was selected by the same test, which has almost no margin.

**What failed.** An admitted weight of 30 and newest-first order among admitted requests both made the fork worse. We first blamed the phones' connections.
Without them 83% were verified, which paced accepts achieve too. A profile found no hot spot: sends 24%, relay batches 16%, other relays' requests 11%, reads 10%.

**The batch interval.** With one direct peer at 20,000 syncs/s, intervals of 10, 50 and 100 ms gave a p99 of 1.9, 1.1 and 1.2 s, with the provers 95%, 83% and
72% busy. It stays 50 ms.

**Direct against relayed first requests.** One direct peer needs 13 packets per sync for 24, and carried 30,000 syncs/s at a p99 of 2.4 s. Each new block
raises the p99 of its second to about 1.4 s.

**Unsolved.** Far above capacity, receiving takes the whole core: at 100,000 syncs/s the node had 3% of it. Under the fork, a lost reply widens a sync to all 20
peers, and a new block starts another audit. A returning phone whose UDP is newly blocked waits three backoffs for its first connection, and 2% loss costs more
than in 0.3.0's measurements. Replicas, rolling upgrades, more cores, more provers and a raised priority were not measured.

## Every run

A light load of 2 s preceded each run. Quantiles cover the whole run and all generators, except that the prototype's are the median generator's, and one
generator was lost before the last five runs were read. *Block* is the longest time from the first honest node's tip change to the last one's.

A `+` marks uncommitted variants: *turn N* is a turn of N ms of CPU time. Commits `61c49f3` and `7fc7a38` select the later ones by environment variables.
*Base* has the starved mode, names the source and uses no disk threads, and *hedge N* waits N ms beyond the retransmission timeout.
A quarter of the misses of 0.3.0 under the fork were its generator's lack of descriptors.

| commit | case | syncs/s | s | deadline s | verified % | p50 s | p99 s | block s |
|---|---|---|---|---|---|---|---|---|
| prototype | 40 generators, during the first scrub of other nodes | 32,000 | 15 | 45 | 100.00 | 0.92 | 22.36 |  |
| 0.3.0 | 40 generators | 13,000 | 15 | 45 | 100.00 | 0.27 | 1.03 | 0.13 |
| prototype | 10 generators | 32,000 | 10 | 45 | 100.00 | 0.60 | 1.58 |  |
| prototype | 40 generators | 24,000 | 10 | 45 | 100.00 | 0.62 | 1.66 |  |
| prototype |  | 24,000 | 30 | 45 | 100.00 | 0.59 | 1.40 |  |
| prototype |  | 20,000 | 30 | 45 | 99.86 | 0.36 | 0.64 |  |
| 0.3.0 | Zipf | 5,000 | 30 | 15 | 100.00 | 0.22 | 0.28 | 0.09 |
| 0.3.0 | fork | 2,000 | 30 | 15 | 100.00 | 0.51 | 0.88 | 0.06 |
| 0.3.0 | Zipf | 7,000 | 30 | 15 | 100.00 | 0.23 | 0.84 | 0.16 |
| 0.3.0 | fork | 3,000 | 20 | 15 | 18.11 | miss | miss | 8.36 |
| 0.3.0 |  | 13,000 | 30 | 15 | 100.00 | 0.31 | 5.80 | 3.82 |
| 0.3.0 |  | 12,000 | 30 | 15 | 100.00 | 0.24 | 0.48 | 0.10 |
| prototype |  | 22,000 | 30 | 10 | 99.90 | 0.53 | 0.77 |  |
| 0.3.0 |  | 13,000 | 30 | 15 | 100.00 | 0.28 | 5.74 | 4.28 |
| 0.3.0 |  | 12,000 | 30 | 15 | 100.00 | 0.25 | 0.43 | 0.13 |
| 0.3.0 | Zipf | 8,000 | 30 | 15 | 100.00 | 0.25 | 0.40 | 0.12 |
| 0.3.0 |  | 12,000 | 30 | 15 | 97.74 | 0.29 | miss | 3.95 |
| 881f689 |  | 13,000 | 10 | 45 | 100.00 | 0.89 | 4.23 | 0.34 |
| 881f689 |  | 20,000 | 10 | 45 | 17.57 | miss | miss | 0.43 |
| 881f689 | 1 direct peer | 30,000 | 10 | 45 | 46.60 | miss | miss | 0.79 |
| 881f689 | 10 generators, profiled | 11,000 | 10 | 45 | 100.00 | 0.28 | 0.63 | 0.14 |
| 881f689 | profiled | 18,000 | 10 | 8 | 20.28 | miss | miss | 0.31 |
| 881f689 | fork | 3,000 | 10 | 10 | 100.00 | 0.46 | 0.66 | 0.09 |
| 881f689 | Zipf | 10,000 | 10 | 10 | 100.00 | 0.78 | 5.30 | 0.17 |
| 067ddee+ | turn 1 | 18,000 | 10 | 10 | 44.46 | miss | miss | 0.26 |
| 067ddee+ | turn 1, no connection after a backoff | 18,000 | 10 | 10 | 83.41 | 3.48 | miss | 0.28 |
| 067ddee+ | turn 2, paced accepts | 18,000 | 10 | 10 | 83.67 | 3.64 | miss | 0.81 |
| 067ddee+ | the same, profiled | 15,000 | 12 | 10 | 86.00 | 2.37 | miss | 0.23 |
| 067ddee+ | 1 direct peer, turn 2, paced accepts | 18,000 | 10 | 10 | 100.00 | 0.45 | 1.60 | 0.09 |
| 067ddee+ | turn 2, paced accepts, no disk threads, newest admitted first | 18,000 | 10 | 10 | 97.90 | 1.70 | miss | 0.16 |
| 067ddee+ | turn 2, paced accepts, no disk threads, batches of 200 ms | 18,000 | 10 | 10 | 98.06 | 1.69 | miss | 0.28 |
| 067ddee+ | turn 8, paced accepts, no disk threads | 18,000 | 10 | 10 | 99.25 | 1.81 | 9.65 | 0.49 |
| 61c49f3 |  | 15,000 | 15 | 10 | 99.43 | 1.24 | 7.55 | 0.25 |
| 61c49f3 |  | 18,000 | 10 | 10 | 89.75 | 4.92 | miss | 0.63 |
| 61c49f3 | 1 direct peer | 30,000 | 10 | 10 | 100.00 | 0.68 | 2.37 | 0.18 |
| 61c49f3 | fork | 5,000 | 10 | 10 | 33.97 | miss | miss | 0.17 |
| 61c49f3 | no disk threads, turns 10 ms apart | 13,000 | 10 | 10 | 100.00 | 0.30 | 0.84 | 0.15 |
| 7fc7a38 | base | 18,000 | 12 | 10 | 99.12 | 1.51 | 9.85 | 0.26 |
| 7fc7a38 | fork, base | 5,000 | 10 | 10 | 89.34 | 1.17 | miss | 0.14 |
| 7fc7a38 | fork, base, admitted weight 30 | 5,000 | 10 | 10 | 71.84 | 6.84 | miss | 0.18 |
| 7fc7a38 | base, weight 30, hedge 450 | 18,000 | 12 | 10 | 99.92 | 1.27 | 6.50 | 0.21 |
| 7fc7a38 | base, weight 30, hedge 450, relay at 300 ms | 15,000 | 12 | 10 | 100.00 | 0.42 | 1.09 | 0.15 |
| 7fc7a38 | base, no filter, hedge 300, relay at 300 ms | 18,000 | 12 | 10 | 100.00 | 1.09 | 3.00 | 0.55 |
| 7fc7a38 | the same | 24,000 | 12 | 15 | 85.00 | 6.12 | miss | 0.30 |
| 7fc7a38 | the same, newest admitted first, weight 6, queue timeout 100 ms | 18,000 | 12 | 10 | 96.22 | 1.91 | miss | 0.46 |
| 7fc7a38 | fork, the same | 5,000 | 10 | 10 | 64.00 | 7.79 | miss | 0.15 |
| 7e11380 | hostile sources | 8,000 | 10 | 10 | 99.99 | 0.89 | 3.52 | 0.10 |
| 7e11380 |  | 15,000 | 12 | 10 | 100.00 | 0.41 | 1.07 | 0.12 |
| 7e11380 |  | 21,000 | 20 | 45 | 100.00 | 2.23 | 24.10 | 0.66 |
| 7e11380 | Zipf | 12,000 | 10 | 10 | 100.00 | 0.73 | 1.73 | 0.16 |
| 7e11380 | fork | 4,000 | 10 | 10 | 100.00 | 0.52 | 0.75 | 0.06 |
| 7e11380 | 1 direct peer | 25,000 | 10 | 10 | 100.00 | 0.50 | 1.32 | 0.13 |
| d690feb |  | 14,000 | 30 | 45 | 100.00 | 0.31 | 0.88 | 0.13 |
| d690feb | Zipf | 10,000 | 30 | 45 | 100.00 | 0.27 | 0.70 | 0.09 |
| d690feb | fork | 4,000 | 30 | 45 | 100.00 | 0.47 | 0.74 | 0.10 |
| d690feb | 1 direct peer | 20,000 | 30 | 45 | 100.00 | 0.42 | 0.94 | 0.10 |
| d690feb |  | 21,000 | 20 | 45 | 100.00 | 1.43 | 15.84 | 0.23 |
| 4aae409 |  | 14,000 | 30 | 45 | 100.00 | 0.31 | 0.92 | 0.18 |
| 4aae409 | Zipf | 11,000 | 30 | 45 | 100.00 | 0.58 | 1.57 | 0.14 |
| 4aae409 | fork | 4,000 | 30 | 45 | 100.00 | 0.53 | 1.62 | 0.11 |
| 4aae409 |  | 4,700 | 15 | 45 | 100.00 | 0.22 | 0.28 | 0.11 |
| 4aae409 |  | 21,000 | 20 | 45 | 100.00 | 1.45 | 18.58 | 0.18 |
| 4aae409 | 40 generators | 70,000 | 2 | 45 | 100.00 | 8.06 | 17.77 | 0.21 |
| 4aae409 | 11 power losses | 7,000 | 60 | 45 | 100.00 | 0.38 | 7.26 | 8.75 |
| 4aae409 |  | 14,000 | 30 | 45 | 100.00 | 0.29 | 0.81 | 0.21 |
| 4aae409 | Zipf | 10,000 | 30 | 45 | 100.00 | 0.30 | 0.97 | 0.13 |
| 4aae409 | fork | 3,500 | 30 | 45 | 100.00 | 0.45 | 0.66 | 0.13 |
| 4aae409 | 1 direct peer | 20,000 | 30 | 45 | 100.00 | 0.43 | 1.09 | 0.14 |
| 4aae409 | 2% loss | 4,700 | 15 | 45 | 100.00 | 0.23 | 1.05 | 0.12 |
| 4aae409 | 700 more without UDP: p50 4.4 s, p99 7.3 s | 6,300 | 15 | 45 | 100.00 | 0.23 | 0.36 | 0.13 |
| 4aae409 | 700 more that know it: p50 0.39 s, p99 0.75 s | 6,300 | 15 | 45 | 100.00 | 0.24 | 0.29 | 0.12 |
| 4aae409 | 40 generators, one retry | 100,000 | 20 | 45 | 2.51 | miss | miss | 1.62 |
| 4aae409 |  | 14,000 | 30 | 45 | 100.00 | 0.32 | 0.88 | 0.18 |
| 4aae409 | hostile sources | 21,000 | 20 | 45 | 53.08 | 43.70 | miss | 0.39 |
| 4aae409 | fork, 12 generators read | 21,000 | 20 | 45 | 4.24 | miss | miss | 0.28 |
| 4aae409 | Zipf | 10,000 | 30 | 45 | 100.00 | 0.28 | 0.89 | 0.14 |
| 4aae409 | fork | 3,500 | 30 | 45 | 100.00 | 0.45 | 0.59 | 0.15 |
| 4aae409 | 150 ms between provers | 14,000 | 15 | 45 | 100.00 | 0.42 | 4.70 | 0.62 |
| 4aae409 | 1 direct peer, batches of 10 ms | 20,000 | 10 | 10 | 100.00 | 0.51 | 1.90 | 0.17 |
| 4aae409 | 1 direct peer, batches of 100 ms | 20,000 | 10 | 10 | 100.00 | 0.43 | 1.20 | 0.17 |
| 4aae409 | 10 Mbit/s | 5,000 | 10 | 45 | 99.93 | 23.98 | 40.74 | 0.44 |

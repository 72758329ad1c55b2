# Prover CPU per sync

**Targets.** 800 syncs per prover CPU second with a handshake per connection; the goal is 2,000.

**Method.** `cargo bench -p superblock-cli --bench prover_load -- --history-directory H --rates 1400,2600`: 4 million blocks, real
clients that verify every answer, 10% new phones, Zipf popularity, a block a second, and 20 node processes on 4 cores.
Unless stated, the machine is an otherwise idle 32-core virtual AMD EPYC of family 25, and variants ran alternately.

**Roofline.** A Noise NK responder needs two X25519 exchanges and one key generation. The minimal server of
`transport.md` spends 44 µs per connection on TCP and 94 µs on Noise, which bounds a core at **907 syncs/s**. On a busy
family 26 machine it reached 1,309. No implementation with 8 such handshakes reaches 2,000 on either.

**Profile** of saturated nodes with AWS-LC: X25519 43%, kernel 27%, glibc (mostly `malloc`) 9%, other user code 15%, idle 6%.

| change | syncs per CPU second, three runs | kept |
|---|---|---|
| the baseline's primitives, saturated | 375, 424, 381 † | |
| AWS-LC, saturated | 710, 739, 764 † | yes |
| AWS-LC at 1,400 syncs/s | 549, 585, 594 | |
| the same with `mimalloc` | 559, 616, 587 | no: within the noise, and 2 MiB more per node |

† Served connections per CPU second, divided by 8, at 2,600 offered syncs/s. Overloaded clients open more than 8. The
first row is the current node without the `aws-lc` feature, because the proof format has changed since the baseline commit.

The shipped node on a family 26 machine with a load average of about 30, three runs. The cost per sync falls as the
load rises, and with fewer processes on each core:

| nodes on 4 cores | offered syncs/s | syncs per CPU second | p99 ms |
|---|---|---|---|
| 8 | 2,000 | 821, 802, 808 | 3.5, 4.6, 13.1 |
| 8 | 3,000 | 911, 924, 949 | 6.7, 18.9, 15.1 |
| 8 | 3,600 | 1,009, 952, 1,028 | 14.5, 195, 25.5 |
| 20 | 2,200 | 675, 671, 693 | 179, 21.3, 23.0 |

So 800 is met on family 26 with two nodes per core, and missed on family 25, where saturated nodes reach about 80% of the
roofline. The goal of 2,000 is missed: it needs claims without a key exchange, which `transport.md` weighs.

## With claims by datagram

The figures above are for a handshake on each of 8 connections. A sync is now 7 datagram claims with one X25519 exchange
each, one Noise NK connection and one probe: 9 exchanges and 1 key generation instead of 16 and 8. Three runs on 8 nodes and
4 cores, alternating with version 0.1.0, in syncs per CPU second:

| | 0.1.0 | datagrams |
|---|---|---|
| Zipf, 2,000 syncs/s | 708, 692, 669 | 1,215, 1,310, 1,280 |
| uniform, 2,000 syncs/s | 690, 706, 705 | 1,214, 1,179, 1,186 |
| Zipf, below saturation (2,700 and 5,200 syncs/s) | 767, 733, 737 | 1,492, 1,466, 1,491 |
| uniform, the same | 722, 754, 722 | 1,497, 1,417, 1,431 |

**Roofline.** This one is an estimate, because no minimal datagram server was measured. The connection costs 138 µs as above.
A claim has about half of a handshake's cryptography, 47 µs. That makes 467 µs, or **2,140 syncs/s** on a core if the 8
datagram exchanges cost the kernel nothing. At 4 µs each they would already use up the margin above 2,000. The node reaches 66 to
70% of this bound below saturation, so 800 is met and the goal is not.

**Profile.** `perf record -F 1999` for 5 s on 8 nodes that saturate one core, with uniform choice, on a family 26 machine
with a load average of 60. The nodes completed about 1,350 syncs per CPU second.

| | share | µs per sync |
|---|---|---|
| X25519 | 42% | 315 |
| kernel | 28% | 205 |
| other user code | 15% | 115 |
| glibc, mostly `malloc` | 8% | 60 |
| hashes and symmetric encryption | 6% | 45 |

The first two rows alone exceed the goal's 500 µs. Reaching it needs fewer key exchanges per sync, not faster node code.

**Overload.** Admission holds at 1.7 times the peak, but not reliably at twice the peak
([figures](performance-0.2.md#overload-of-one-core)). Without an emulated round trip, all three runs fell to 145 to 213
syncs/s in the fourth phase, with the core busy. Every collapsed run also reached the generator's descriptor limit, and we did not
establish which caused which.

## A shared runtime against an accept loop per core

Commit `a50edef` has the alternative (`SUPERBLOCK_SERVER_VARIANTS=per-core`): one thread, runtime and `SO_REUSEPORT`
listener per core. One node on 2 cores, one connection per sync, three runs:

| | shared | per core |
|---|---|---|
| connections per CPU second at 3,000/s | 4,478, 4,786, 4,077 | 4,554, 4,785, 4,754 |
| the same at 9,000/s | 5,884, 5,928, 5,502 | 6,014, 5,877, 6,446 |
| verified per second at 9,000/s | 8,926, 8,974, 8,923 | 8,638, 8,710, 8,759 |
| p99 at 9,000/s | 530, 635, 298 ms | over 1% missed in each run |

With 4 cores, one run gave the loops 10 to 13% more per CPU second, and 1 to 7% with 8 nodes. We expected more. They also split
the limits by core, and let a second node bind a busy port without an error. The shared runtime stays.

## Audits with a cold page cache

7 of 20 nodes serve the superblock fork, so nearly every phone audits: `--nodes 13 --hostile 7 --cores 8
--zipf-exponent 0`. `--cold` evicts the history with `posix_fadvise` first, except pages that a process has mapped. One run each,
600 syncs/s in phases of 2 s. CPU is that of the 13 honest nodes, which get 5.2 of a sync's connections.

| | p99 ms, first phase | second phase | syncs per CPU second |
|---|---|---|---|
| warm, read pool | 12.4 | | 436 |
| cold, read pool | 161 | 10.1 | 425, 436 |
| cold, reads on the runtime's threads (`no-read-pool`) | 71 | 10.9 | 481, 496 |

Warm, 1,400 syncs/s still gave a p99 of 12.3 ms at 474 per CPU second. The cold penalty ends within 2 s, because all audits
sample the same 50,000 blocks, about 10 MB. Inline reads were better on this fast disk, and 12% cheaper. The pool stays, because
a client chooses the heights that it opens: inline, scattered reads on a slow disk would block every claim and the block relay.
We did not measure a slow disk.

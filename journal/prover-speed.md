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

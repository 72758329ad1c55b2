# The CPU time and memory of a sync

## Problem

With 125,000 phones on a machine, the generator lagged by 1.4 to 6 s. In one overload on a single machine, it ended 23% of the syncs as `suspended`.
A sync cost it 2.3 ms. Most of that is the wallet's own work.

## Roofline

The mean phone of `load` receives 129 headers. The best of 30 to 40 timings on an EPYC core with SHA-NI:

| work | count | each | total |
|---|---|---|---|
| SHA-256 compressions | 3,400 | 47 ns | 160 µs |
| strict Ed25519 verifications | 8 | 50 µs | 400 µs |

The compressions cannot overlap: a header's interlink chain starts with the previous header's hash. `Segment::decode` takes 184 µs,
so it is within 15% of its limit. The 9 `sendmsg` calls add 160 µs on loopback, where they include the node's receive path.

The host's speed varies: the same executable took 1.6 ms and 2.5 ms within five minutes. So executables were compared at the same time, or alternately.

## Changes

| change | gain by itself | verdict |
|---|---|---|
| Search the stored proof from the expected height | walk 127 to 118 µs | kept |
| Compare interlinks without building one | walk 118 to 111 µs | kept |
| One thread for each core, which reads its own phones' socket; measured with the two above | 2,112 and 2,009 to 1,748 and 1,823 µs on six cores; 5% on two | kept |
| Cache the routes in the generator | 28% of a profile of an overload | kept; see below |
| Do not check stored pairs of headers again | walk 111 to 75–100 µs | Rejected: 2% of a sync, for a further assumption in the trusted code. |
| One division in `compute_difficulty`, not three | none | The profile gave it 5%, so I blamed the divisions. It is 12 ns a call. |
| `verify` and a table of small-order points, not `verify_strict` | 50 to 44 µs a signature, without the table's cost | Rejected: 3%, for our own version of a security check. |
| AWS-LC's verification | 50 to 42 µs | It is not strict, and the wallet is pure Rust. |
| Precomputed multiples of each peer's key | 50 to 33 µs, from its parts | Only a generator sees a key twice, and its cache already serves relayed batches. |
| Batch verification | not built | See below. |
| A larger thread cache in glibc's allocator | none: 1,635 against 1,649 µs | |
| `M_TOP_PAD`, against the `mprotect` calls of a growing heap | 306 to 296 µs an arrival | The profile gave them 18%. Within the noise. |

A batch checks a random sum of the equations. A signer can add a point of small order, so that its signature passes some batches and fails alone.
A staller could then block a phone with a claim that every monitor discards as forged. Direct claims also arrive one by one.

All first profiles were on loopback, where a wallet never queries the routing table. With other addresses it opens a socket for each machine,
and two for each connection in 100 ms. Two collapsing runs at 720 calls/s took 0.80 cores without the cache and 0.64 with it; their schedulers differed too.

On an idle machine, at 3,500 syncs/s on eight cores and on loopback, four alternating runs gave 1,552 to 1,605 µs at 0602fdc7 and 1,362 to 1,450 µs at 3f52c2b8.
The 99th percentile of the lag rose from 1.1 ms to 3.2–4.2 ms, presumably because a new phone now waits for its own thread.

On a busy host, and with the client's new scheduler, a sync at 2,500/s on six cores takes 1,358, 1,347 and 1,336 µs, against 1,793, 1,707 and 1,591 µs at 0602fdc7.
That is still 2.4 times the roofline of a phone, and more for the generator, whose cache saves some signatures.

The profile of a sync is flat. Hashes have 14%, the allocator 10%, signatures 9% to 21%, the difficulty 7% and the kernel 15%.
No further cache was added. One of decoded segments would save about 15%, and the phones would no longer hash what they receive.

## Waiting phones

A phone that holds a ticket sleeps, so a burst costs the generator memory, and the CPU time of its hellos.
A stub answered each first hello with a wait.

| change | KB for each phone |
|---|---|
| none | 64 |
| Allocate one replica for each key: `Vec::push` reserves four | 16 less, by their size |
| Box the state machine, because a future holds two copies of its argument; free the drawn addresses | 7 less, by their size |
| both | 41 |

Of the rest, 7 KB each are the verifier's peers and the session's directory, and 10 KB the empty root nodes of B-trees.

125,000 phones arrived in 20 s on two cores, with a lag of 0.29 s at the 99th percentile. Each took 0.25 ms, with its four hellos.
They then held 5.2 GB and took a quarter of a core, because a waiting wallet reads its clock every 4 s.

# Generating histories quickly

## Problem

The demo mines 4 million real blocks on every run, with a target of 30 s. The first generator took
4.6 s per million blocks before any store write, which leaves little slack on a slower machine.

## Roofline

Mining is serial: each header commits to its parent's hash. One block of the default schedule costs
about 50 SHA-256 compressions: 21 for the nonce search (20.1 attempts on average, and the midstate),
two for each of about 11 interlink entries, and six for the history tree and the content hash. At 14 to
19 million compressions a second, a million blocks take 2.6 to 3.6 s.

## Options

One million blocks, seed 1, mining only, release build, AMD EPYC with SHA-NI. The variants ran side by
side six times while compilers loaded the machine. All gave the same tip hash.

| variant | best | median | worst |
|---|---|---|---|
| streaming `Sha256` everywhere | 4.18 s | 4.57 s | 5.07 s |
| + two-block inputs padded by hand and passed to `compress256` | 3.47 s | 4.13 s | 4.48 s |
| + nonce search on a midstate and a padded block, one nonce at a time | 3.34 s | 3.78 s | 4.10 s |
| the same, 2 nonces a batch | 2.83 s | 3.61 s | 4.03 s |
| the same, 4 nonces a batch (chosen) | 2.75 s | 3.37 s | 3.59 s |

Batching wastes 1.5 attempts a block on average and still wins, presumably because independent
compressions overlap in the pipeline. The result is inside the roofline's range. The direct compression
also serves validation and proof verification, which hash the same inputs.

Not built:

- A 16-lane AVX-512 nonce search. It needs `unsafe` and a hand-written SHA-256, and the nonce search is
  under half of the cost. The interlink hash chain is serial and would remain.
- Searching nonces on several threads. A block's search takes about 1 µs, the same order as one handover
  between cores.
- A lower hash rate. Difficulty is an integer, so below about 8 it no longer follows a schedule, and a
  fork with 3/7 of the hash rate reaches the minimum difficulty.

## Ending at a given time

The genesis block commits to its own timestamp, so the history's duration must be known before the
first block is mined. ASERT depends only on the time since genesis, and block times do not depend on
hashes, so the plan draws all timestamps once without mining (0.1 s per million blocks).

40 million blocks of 60 s are 76 years and would begin before 1970, which an unsigned timestamp cannot
express. The plan halves the block interval until the history fits: 40 million blocks use 30 s.

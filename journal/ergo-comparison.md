# Comparing with ergo-nipopow

## Problem

Our tests of the best-argument score were written from the same reading of the papers as the score, so they
cannot find a misreading. The targets for proof size and verification time, each 20 times below
`ergo-nipopow` 0.15.0, need both implementations in one run: timings on one machine vary twofold.

`benchmarks/ergo` is a separate Cargo workspace, because the dependency brings about 135 crates.

```sh
cargo run --release --manifest-path benchmarks/ergo/Cargo.toml
```

## Method

Each of our blocks becomes an Ergo version 1 header with the block's own difficulty and its real hash as the
puzzle result. Ergo thus derives levels, interlinks and the proof with its own code, and both sides have the
same luck. Two alternatives were not built:

- Encoding our level in a synthetic puzzle result. It would leave our level function unchecked.
- Version 2 headers. Their level comes from a real Autolykos evaluation, which would have to be mined for
  4 million blocks.

Ergo's prover rescans and copies its input for each level, so it receives only the newest 200 superblocks of
each level. At 20,000 blocks, passing every block instead gave the same header and byte counts for all three
seeds. Proving time is not compared.

## Scores

2,000 seeded forks at constant difficulty, with 1 to 32,768 blocks in the common part and in each branch,
m of 1, 3, 6, 15 or 40, and a difficulty of 1, 2 or 4 times the network's minimum. All 4,000 scores equal
`best_arg` times the difficulty, with best levels from 0 to 20. Absolute levels therefore reduce to the
papers' rule at constant difficulty. The check can fail: requiring m + 1 superblocks instead of m failed at
the first seed.

## Size and time

Generated histories of 4 million blocks with varying difficulty, m = 15 and k = 32 on both sides. Times are
the median (worst) of 101 alternating runs on a 32-core virtual AMD EPYC, at a load average of about 70.

| seed | headers | Ergo headers | bytes | Ergo bytes | ratio | ms | Ergo ms | of which parsing | ratio |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 308 | 308 | 12,380 | 440,467 | 35.6 | 0.58 (0.73) | 17.5 (18.4) | 12.8 | 29.9 |
| 2 | 317 | 292 | 12,751 | 382,383 | 30.0 | 0.63 (0.75) | 16.3 (20.2) | 12.2 | 26.0 |
| 3 | 321 | 312 | 12,944 | 438,650 | 33.9 | 0.62 (0.84) | 17.9 (22.1) | 13.0 | 28.9 |

Both targets are met, and so is the 1 ms for a full proof. The worst of three runs, at a load average of 200,
had time ratios of 23.3 to 31.9, and single verifications of up to 3.1 ms with medians of 0.48 to 0.64 ms. The
first run, with k = 24 and a load average of 17, had size ratios of 33.3 to 33.9 and time ratios of 24.8 to 31.2.

The header counts are alike. The size differs because an Ergo header carries its whole interlink and a
Merkle proof of it, about 1,400 bytes in all, and ours one 32-byte witness, 40 bytes in all.

The two times do not cover the same work:

- Ours includes every puzzle, the pair check, the proof's completeness and its canonical encoding. Ergo's is
  parsing, links and interlink proofs, with no puzzle check.
- Three quarters of Ergo's time is parsing, which decompresses two curve points per version 1 header. A
  version 2 header has one. If parsing halved, the ratios would be 16 to 19; that is an estimate. Against
  Ergo's checks without parsing they are 7 to 8.
- Ergo's headers have fields for a ledger, which we lack. They are 65 of the 1,400 bytes.

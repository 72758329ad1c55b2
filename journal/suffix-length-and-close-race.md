# The default k and the close-race threshold

## Problem

A client refuses when a rival forks more than k blocks deep and has more than the threshold's share of the
leader's work after the fork. A miner can hold that state on purpose, and a refusal counts as a miss
against the 99th percentile. So a 30% miner must cause fewer than 1% refusals. A higher threshold refuses
less, but adopts a real, deep reorg more often and needs more samples.

## Method

The miner works on one private fork and may restart it after any block. Its state is the two block counts
after the fork point, so the policy that maximizes its share of time in any set of states follows by
backward induction, with a bisection on that share. As a check, the share of time with a private lead
comes out as 3/7, the closed form for a reflected random walk.

The policy only chooses the states. For each sync, 1,000 race steps after the previous one, both branches
are mined and the real client decides. Measured refusals are up to 13% above the model's, probably
because the client compares work, which drifts from block counts, and locates fork points approximately.

## Options

20,000 syncs a cell, with the model in brackets. The last column is `65 / -log2(threshold)`, the audit
against a rival just under the threshold.

| k | threshold | refused | adopted beyond k | samples |
|---|---|---|---|---|
| 12 | 0.8 | 7.37% (7.01%) | 0.710% (0.752%) | 202 |
| 24 | 0.8 | 2.02% (1.91%) | 0.015% (0.025%) | 202 |
| 24 | 0.85 | 1.02% (1.04%) | 0.030% (0.044%) | 278 |
| 24 | 0.9 | 0.53% (0.50%) | 0.055% (0.077%) | 428 |
| **32** | **0.8** | **0.85% (0.84%)** | **0.005% (0.003%)** | 202 |
| 32 | 0.85 | 0.39% (0.39%) | 0.015% (0.006%) | 278 |
| 48 | 0.8 | 0.18% (0.18%) | 0 (0.000%) | 202 |

## Decision

k = 32 with threshold 0.8. Against k = 24 with 0.9, the other setting under 1%, the model adopts beyond k
about 25 times less often, and the largest audit is half the size. The cost is 8 more blocks until a
payment is stable. The margin to 1% is thin, but the figure assumes an optimal miner whose node is among
the 8 peers of every sync. A network that needs more margin can set k = 48.

## Wrong guesses

**k = 24 was expected to be enough.** It was the default until this table showed 2%.

**A silent fork's score was expected to matter little.** It was the largest effect in the first run: 41%
to 44% refusals at every k. A silent peer with a verified proof stays a rival. So the miner kept a private
lead of one block, which it can do 3/7 of the time, sent its proof, and withheld the ancestry proof that
a returning phone asks for. Now a silent proof whose block k deep is on the leader's chain causes no
refusal, because the leader is then within k blocks of that peer too. Silence now adds nothing measurable
at k = 32.

**The first silent miner was too weak after that fix.** It withheld openings too, so on a deep fork it
never passed the screen, its proof was never downloaded, and it caused fewer refusals than the answering
miner (2.2% against a model of 4.0% at k = 12, threshold 0.9). The gap to the model exposed it. It now
withholds only the ancestry proof.

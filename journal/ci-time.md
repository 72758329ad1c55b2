# CI in under 15 minutes

**Problem.** `.ci/run` took 37 minutes on 32 cores. It was strictly sequential, although most steps use few cores or wait on timers,
and it held checks that cost more than all tests together: 478 mutants (2,850 s of CPU time), a 3 GB Swift system, and aarch64 under emulation.

## Measurements

On 4 cores of a machine whose other 28 were busy, with 4 test threads (10 for `wallet`, `network` and `serving`).

| step | wall s | CPU s |
|---|---|---|
| cold clippy | 139 | 450 |
| cold build of the tests: dependencies, and the workspace | about 250, and 456 | about 740, and 1,570 |
| cold build of the bindings and their generator | 351 | 1,000 |
| installing and running `cargo-deny`, unoptimized | 92 | 194 |
| WebAssembly build and lints, with the toolchain | 107 | 250 |
| production, fuzz and documentation builds | 183 | 464 |
| browser, alert and root tests; deployment tests | 78; 25 | 65; 11 |
| Python and Kotlin bindings | 166 | 173 |
| Python verifier; audit | 30; 99 | 27; 70 |

`cargo test` runs its binaries one after another, so on many cores each takes as long as its longest test, or as its CPU time requires.

| binary | wall s | CPU s | longest test, s | estimate for 20 cores, s |
|---|---|---|---|---|
| `commands` | 245 | 498 | 89 | 110 |
| `simulator` | 176 | 585 | 123, on a shared thread pool | 50 |
| `wallet` | 113 | 22 | 109, then 43 | 45 |
| `network` | 61 | 25 | 33 | 45 |
| `decision` and `decision_with_quorum` | 109 | 387 | 18 and 17 | 40 |
| `forgeries` | 40 | 90 | 38 | 40 |
| all others, without documentation tests | 53 | 96 | under 12 | 40 |

## Decision

Two stages. The first installs and builds on all cores. Its longest chain is what holds Cargo's lock on `target/debug`: clippy (about 70 s on 32 cores),
the generator of the bindings (about 120 s) and the tests (about 180 s). The second stage runs `cargo test --workspace` on 20 cores (about 400 s), and three other
groups on 4 cores each (at most 310 s). The estimate from the tables was about 13 minutes. A run in a fresh clone on 32 cores took **747 s**,
with the tools already installed and two other builds beside its first stage.

No test on the real clock shares a core with another step, because scenarios [refuse syncs on saturated cores](bugs/flaky-saturated-scenarios.md).
All Python checks use the executable that the test build made. Their own `cargo build` has other features, so it would rebuild the workspace, and replace that file under the running tests.

| change | gain by itself |
|---|---|
| Mutants, Swift and aarch64 run in `scripts/check-release`. | 2,980 s of CPU time for the mutants; the others were not measured |
| The 8 clients of one `wallet` test wait concurrently. | 109 s to 14 s for the test |
| The generator's main crate is not optimized. | 192 s to 121 s for that crate, beside a release build |

## Rejected

- **The quorum as a run-time parameter.** The second binaries compile in 36 and 28 s, beside the others, and their tests would still have to run.
  The two sets of modules differ, and libtest has no parameters, so one binary needs a second run with a variable. `cargo test` alone would then skip half of the checks.
- **Concurrent test binaries** (`cargo nextest`). CI would no longer run the README's command, and the simulator would saturate the cores of the scenarios.
- **Moving the long simulator experiments.** They use a thread pool, so they take under a minute on 20 cores.
- **Mutants of the changed lines only.** CI may have no base commit.

**Wrong guess.** The generator looked like a small tool whose time is optimization. Without optimization, it still takes two minutes.
A target directory of its own would take it off the longest chain. A lower `opt-level` for the workspace was not tried.

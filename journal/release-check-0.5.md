# The checks before release 0.5.0

A model ran them on one machine while the last changes landed, so each row names its commit. Compilers kept all cores busy meanwhile.
The [scenarios, adversaries and cases](#scenarios-adversaries-and-cases) ran afterwards. The million simulated syncs of `scripts/check-release` are not part of this record.

| check | commit | result |
|---|---|---|
| `cargo test --workspace` on 2 cores, as `nobody` with 1,024 descriptors | 90826bc7 | 3,071 passed and 34 ignored, in 38 minutes. Root compiled them on other cores. |
| `check-bindings`, with Swift | 90826bc7 | 84 passed |
| `check-aarch64` | ebac3f48 | 365 passed and 1 ignored |
| `cargo run --release -- demo` in a fresh clone | e2abf30e | passed in 35 s on 5 cores |
| `cargo install --locked`, with `--path` and with `--git file://...` | e2abf30e | Both installed, but only with `--debug` and no optimization. |

Every tool of these checks could be installed. After the demo's build, `cargo install` compiles most dependencies again, because one package selects other features than the workspace.

## Scenarios, adversaries and cases

A model that wrote none of the product ran each check once, with the release build of ec52111d. A later fix for wallets that reach only a WebSocket entry was not in it.
Each timed check had 4 to 8 cores, where `scripts/check-release` gives a scenario 8 of 32. Another job shared 3 of the cores of about 10 scenarios, among them `hostile-third-default` and `distant-honest-peer` without a quorum. **No check found a violation or a wrong tip.**

| check | result |
|---|---|
| the demo, 36 scenarios and 4 of them with a quorum | 34 of 41 passed, with 0 violations in 4.9 million checks |
| `measure-adversaries --batches 4`, for each of the 19 strategies | 204 missed targets in 6,384 syncs |
| the 6 cases of overloads and of 1,000 nodes | All passed, also `collapse_after_faults` and `recovery_starves_under_overload`. |
| the other 110 cases, several at once | 105 passed. Five stop at a precondition that a fix has removed. |
| the 5 scenarios of earlier bugs | All passed. |

Not run: batches 5 to 8 of `measure-adversaries`, whose hostile peers share one fork. The cases are not part of this repository, and those that import the Python package used that of 6d520c90.

| missed | measured | bound | likely cause |
|---|---|---|---|
| `distant-honest-peer` | 3 of 10 syncs refused, and 6 with a quorum | 0 | See below. |
| `monitors-dead-peers`, `monitors-compromised` | p99 of 1.06 and 1.12 s | 1 s | a dead first entry |
| `request-flood` | p99 of 2.01 s, and 2.06 s with a quorum | 2 s | The floods shared 6 cores with the nodes. |
| `hostile-third-default` | 1 `deadline` in 509 syncs, beside 356 expected refusals | 0 | On 4 shared cores, the generator lagged by 1.4 s. |
| adversaries: memory | 16.6 to 19.5 MB, in all 76 devnets | 16 MB | [mapped pages of the executable](fork-capacity.md#the-misses-of-measure-adversaries) |
| adversaries: no honest peer | 124 syncs took 20 to 45 s, and one ended in `deadline` | 20 s | Late peers answer within each timeout. |
| adversaries: a list of 8 | `close-race` had 2 `deadline` with a late honest peer, and `hidden-fork-point` 1 `close_race` | 0 | not traced |

**`distant-honest-peer` is a regression.** Release 0.4.0 verified all 10 syncs in 23.5 s, with and without a quorum. Commit 18183dd0 refused 4 and 2.
In a further run with a history, 3 syncs refused with `silent_higher_claim` after 15 to 21 s, with about half of the usual headers, and 7 verified in 21 to 34 s. We suspect that a round to the honest peer stalls, but did not trace it.
CI runs this scenario only at 110,000 blocks.

## Formats and interfaces

Tests open the data directories, network files, proofs and wallet states of 0.2.0 to 0.5.0, the lists and pools since 0.3.0, and the wallet states 1 to 5.
Release 0.4.0 had no fixture of a data directory, so its executable wrote one now. The fixture of 0.5.0 is from e2abf30e, and has no monitors or entries.

We compared the flags, the JSON results of 7 commands and 2 routes, the metrics and the wallet's public types with those of 0.4.0.
No flag, field or metric is gone. The changelog lacked two fields of `SyncOptions`, `PeerAddress::connect_tcp` and the modules that left `superblock-wire`.

## Mutants

| verifier's code | compiled | survived | got a test | exceptions |
|---|---|---|---|---|
| all of `monitors.rs`, `evidence.rs` and `check.rs` | 227 | 7 | 7 | 0 |
| the other lines that are new since 0.4.0, without `window/` | 169 | 11 | 9 | 2 |
| `window/controls.rs`, at c1beca0d | 37 | 0 | | |
| the other new lines of `window/` | 212 | 5 | 4 | 0 |
| removed checks and statements of `monitors.rs` and `standing_claims.rs` | 34 | 4 | 1 | 3 |

`cargo-mutants` ignores a filter by name when it deletes a struct's field, so the first two rows share one survivor. A second run of their tested survivors left none.
One still survives, so `scripts/check-mutants` fails: `<=` for `<` in `Timeouts::record_control`, which differs only if two expiry times are equal.
The first run on `window/` found two tests that had been failing since 0a2052dd. Both expected the behaviour before that change, and were adapted.

Not run: the mutants of the verifier's older lines (about 580 outside `window/`), the other removals, and all mutants of the chain (364), the proof (476) and the table of requests and the draw (605).

No survivor was a bug. The largest gap was the order in which peers that are marked as down are excluded: no test of the verifier noticed if it was ignored.

## Expected failures

All 15 have a row in `docs/known-issues.md`. One lacked a ceiling, and two had ceilings of 4 and 27 times the measured value.
Five stated no cause. Traces of the slowest simulated syncs gave the first four:

| test | measured | cause |
|---|---|---|
| false marks of peers that withhold data | 40.4 s | The sync asks one further peer at a time, 3 to 9 s apart. Two honest peers were asked for claims, but never for data. |
| marks without loss | 5.005 s | A dead first entry delays every window by 0.3 s. |
| UDP is no longer passed | 5.2 s | The first connect follows the fourth hello. |
| the link resets half of all connections | 17 s | Only the next hedge replaces a reset connection, and the hedges' intervals double. |
| a returning phone without UDP | 0.4 s | The hello takes a round trip. |

## Tests that are looser than before

| test | state |
|---|---|
| a proxy's greeting | Restored to 4 s. One limit of 4 s for the greeting and the credentials would exclude a proxy that is 2 s away, so each has its own. |
| the `sync` command of an up-to-date wallet | Still 2 round trips instead of 1. That is the cost of the hello. |
| the load report that is too short to confirm a wait | Still 3 s instead of 5 s. A report confirms 8 s more, for [the start of a surge](scheduler.md#the-first-seconds). |
| a queue on the link before a peer's connect | New: it extends the window only by its time beyond the longest gap. See [window-rule](window-rule.md). |
| a drained node of 0.3.0 | New: it blocks the syncs that draw it, because its stale tip could otherwise be adopted. |

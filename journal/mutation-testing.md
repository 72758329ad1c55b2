# Mutation testing

## Problem

In 0.2.0, twelve safety checks of the client could be disabled together with every test passing. The tests ran
whole simulated syncs, where another check usually hid the missing one, and several asserted only that an error occurred.
A script deleted checks from a fixed list, which covered only the chain and proof crates.

## Design of 0.3.0

The verifier's tests answer its `Needs` synchronously from provers in memory, and depend on no other crate of the client.
Expected values come from `docs/security.md`: sample counts from the bound, and each threshold from both sides. The driver
stops after 40 rounds, so no mutant has to be caught by a timeout. The suite takes 2 s of CPU with the verifier unoptimized
(the `mutants` profile), and a mutant about 4 s with its build.

## Results of 0.3.0

| pass | tests | compiled | survived |
|---|---|---|---|
| `cargo-mutants`, first | 156 | 652 | 43 |
| deletions, first | 168 | 327 | 43 |
| deletions, second | 185 | 322 | 20 |
| `cargo-mutants`, with 18 exceptions | 186 | 614 | 0 |

The last pass took 48 minutes of CPU, and 6 min 44 s with 8 jobs on a busy machine.

`cargo-mutants` changes operators and return values, but deletes no statement, operand or iterator adapter. A one-off
script did that, and was worth it: nothing noticed when opened blocks were no longer checked against the proof's headers,
when an invalid header from another tip's proof was ignored, or when a stored forgery counted beyond its sparse span. Those
have tests now. By reading, its last survivors change only a cost, or guard against a state that another check excludes; two of
them got a test afterwards. The script is not kept, because it matches source text.

A wrong guess: that inverting a condition is always caught by honest inputs. `&` replaced by `|` between the three sample counts of an
audit survived, because the driver drew all samples before it answered any. Only a test that raises the bound after the first
answers tells them apart.

The tests found no wrong tip. They found an audit that opened all blocks and then drew its samples too, and writing them
showed that a slow clock could set aside an unready honest peer's claim. Both are fixed.

## The chain and proof crates

The verifier relies on their checks, and 0.3.0 mutated none of them. Each crate's mutants face only its own tests.

| crate | pass | compiled | survived at first | exceptions | survived at 3fc848b |
|---|---|---|---|---|---|
| chain | `cargo-mutants` | 309 | 21 | 2 | 0 of 307 |
| chain | `scripts/check-removals` | 78 | 9 | 2 | 0 of 76 |
| proof | `cargo-mutants` | 400 | 19 | 2 | 0 of 396 |
| proof | `scripts/check-removals` | 155 | 24 | 1 | 0 of 147 |

The tests went from 33 to 41 and from 53 to 72. Both crates together take about 95 minutes of CPU.

No survivor was a bug. Four were redundant guards, which are deleted. The survivors of `cargo-mutants` were accessors,
rounding, size limits and the prover's reuse of a known proof. Only the removals showed that no test needed:

- the check that the stored headers are contiguous across an update's window, or that each equals its leaf;
- the level filter in the security bits, without which every header counts as a superblock of the top level;
- the limit on a header's own work in a score;
- the last step of the pair check's sum.

That pass is therefore kept, although it matches source text. Its substitutions match syntax, so a new check is mutated
without an entry in a list. They miss match arms and an `if` whose condition spans lines. The 49 removals of 0.2.0's fixed list,
which has the match arms, were run once more and each failed a test.

**Mutants that never terminate.** These tests mine, and 35 mutants make a loop endless. Counting timeouts as failures would hide a
survivor on a loaded machine, so a test process gets 15 s of CPU time.

**Optimization stays on**, unlike for the verifier. CPU seconds to rebuild and test one mutant, from one run:

| `opt-level` | chain | proof |
|---|---|---|
| 0 | 6.4 | 9.9 |
| 1 | 2.5 | 4.5 |
| 2 | 2.5 | 4.6 |

## The verifier as the trusted core

The verifier now creates requests, validates replies and judges timeouts, and the client plans. In 0.3.0 the timeouts were in the client,
where nothing mutated them.

The tests send encoded replies and advance a virtual clock. The client's planner would have hidden checks again, since it fetches
what they require. So the driver has its own, which knows every chain and needs no search, and a test withholds one fact and
asserts the `Missing`. The 245 tests take about 2.5 s of CPU. The planner's tests are in the client's `tests/decision/planning.rs`, and it is not mutated.

| pass | compiled | survived at first | got a test | exceptions | CPU minutes |
|---|---|---|---|---|---|
| `cargo-mutants` | 698 | 5 | 3 | 2 | 75 |
| removed checks | 390 | 16 | 12 | 4 | 49 |
| removed statements and operand lines | 135 | 2 | 2 | 0 | 27 |

The passes ran with 8 to 10 jobs on a busy machine: 13, 7 and 4 minutes. After that only the survivors and the changed lines ran again.
A second whole run of `cargo-mutants`, at 6843133, left 0 of 706.
The times include each job's first build, 2 CPU minutes, which the last two passes now share.

No survivor was a bug. The one that mattered most: no test noticed if a later opening replaced that of the block k deep, which skips the check that
the history ends with the proof. Writing the tests found that a claim stayed stalled when its peer gained a machine, until the next expiry.
The client always expires requests first, but the verifier must not depend on that.

Three exceptions of 0.3.0 were wrong. They called the steps of the reference difficulty a cost, but those change the stored reference.

The last pass is new. The removals missed an operand in the middle of a condition that spans lines; all three crates now have that substitution. Statements
are disabled only in the verifier. In the chain and proof crates one run left 7 of 93: five caches or preloads, one early exit, and
`VerifiedOpening::tip_interlink`, which only the client's explanation reads.

## The table of requests and the draw

Both are trusted, and only whole syncs tested them. Those tests take a minute per mutant, so the table got unit tests with a recording protocol, which take 0.01 s.
The client's dev-dependencies depend on the client, and would be rebuilt for each mutant. The script removes them in its copy of the tree.

The first run left 4 of 318 mutants that compiled. One got an assertion, two are defaults that are never called, and one changes only an allocation.

The whole run was most of CI's 40 minutes, and moved to `scripts/check-release`.

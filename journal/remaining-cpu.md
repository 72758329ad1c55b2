# What is left in the client's and the prover's CPU time

**Problem.** A returning phone's sync measured 5.0 to 5.7 ms against a target of 5, publication had a p99 of 6 ms
against 2, and provers were near 800 syncs per CPU second. Most of those figures came from a machine with more runnable
threads than cores. We measured again on an idle 32-core virtual AMD EPYC (family 25), profiled, and tried two changes.
Neither was kept. `docs/performance.md` has the commands.

## Two misses were the load

| | busy | idle |
|---|---|---|
| client CPU per sync, median | 6.1 ms (under `perf`, load average 30) | 3.5 to 3.6 ms |
| flush to publication, p99 | up to 6 ms | 1.4 ms |

Wrong guess: that CPU time, unlike wall time, is independent of other processes.

The client's profile, open included: kernel 39%, X25519 19%, Python 12%, SHA-256 7%, glibc 6%, and no other function
above 2.1%.

**Fat LTO with one codegen unit for the library (not kept).** Field multiplication is a call in the profile, so we expected
inlining to help. Two alternating pairs of 1,000 syncs gave 3.62 against 3.66 ms, and 3.54 against 3.32 ms: no consistent gain.
The library shrinks from 2.14 to 1.73 MB, and an app can get that with `CARGO_PROFILE_RELEASE_LTO=fat` and
`CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

## The prover

The profile of 8 nodes on 4 cores at 2,000 syncs/s, on a busy family 26 machine: the two exchanges 35%, the ephemeral
key 5%, the kernel 38% (11 points of it in context switches and wake-ups), glibc 6%, and all other user code 15%, with
no function above 1.3%. Removing all of the last two would gain 27%, and no single change there gains more than the noise.

**`TCP_DEFER_ACCEPT` (not kept).** A node wakes for the accept, the request and the close. The option merges the first
two. It was set through a preloaded `listen`, in three alternating pairs on the same machine at a load average of 30:

| | without | with |
|---|---|---|
| syncs per CPU second | 751, 765, 712 | 818, 790, 779 |

That is 3 to 9%. With it the kernel holds silent connections back from the connection table, so the eviction and
idle-timeout rules, and the tests that open silent connections, would mean something else. It also needs an unsafe call,
and we did not measure it on a real network, where the request follows the last ACK more closely. It is the next thing to try.

**Reusing the ephemeral key** would save 5% and weaken forward secrecy, so it was not built.

## Other interfaces

`scripts/measure-interfaces` shows no gap to close between 1,000 and 40 million blocks: `verify`, `sync` and `confirm`
grow by at most 1 ms, every HTTP endpoint stays under 1 ms, and `generate` and `verify-store` are linear. The store's
per-segment costs remain as `storage.md` decided: at 40 million blocks they add about 20 µs to a payment request whose
connection costs about 170 µs, and 3 ms to a start.

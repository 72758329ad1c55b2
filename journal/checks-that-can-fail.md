# Checks that can fail

This replaces the waits and the count of supporters in [checker-reachability.md](checker-reachability.md).

## Problem

The 0.3.0 client adopts lighter forks in runs that the 0.3.0 checker passes. The checker had copied the client's assumptions: a
reset, a pause of any length or a late claim excused a peer, a connect and a request shared one timeout, and any ready claim with
a common ancestor counted as support. The simulator had a second copy of the same count.

## Where to measure a wait

| option | verdict |
|---|---|
| In the link, below Noise, as before | It cannot see where a response ends, so a wait ended at the first byte. Fault records had to excuse every pause. |
| In the link, with the client's keys | Repeats the handshake's work in the generator, and needs access to the client's secrets. |
| Between the session and the state machine | Chosen. Each connect, request and decrypted message passes there, and none is the client's opinion. The wrapper around every stream is gone. |

Datagrams are still recorded in the link, which knows their source. Only a connection's time counts against a peer, so they
contribute claims and proof segments but no waits. One pure function, `Adoption::judge`, now serves the simulator and the checker.

## Results with the 0.3.0 client

200,000 blocks and 100 ms links unless stated, one run per cell on a shared 32-core machine. The new checker ran in a development
build. Its column counts adoptions lighter than an honest claim that had arrived, and in brackets those whose peer was still answering.
Each was a violation.

| run | 0.3.0 checker | new checker |
|---|---|---|
| 12 hostile peers, and an honest one 2.6 s further away | no violation; 10 of 10 tips hostile | 10 of 10 (10) |
| 12 hostile peers, and half of all connections reset | no violation; 12 of 100 tips hostile | 11 of 100 (11) |
| `reorg-overload.toml`, 400 ms links | no violation in 1,254 adoptions | 19 of 583 (10) |
| 13 honest nodes on one core, 7 serving the fork, 1,500 syncs/s for 6 s, a 6-block reorg | no violation in 9,154 | 334 of 5,689 (329) |
| 20,000 blocks, hash rate fallen to a quarter | 10 false violations in 10 syncs | none; the stable tip is 82 deep |

The two runs of the fourth row were not equally overloaded: 82 against 6,384 syncs failed. A real overload depends on the machine,
so the shipped scenario pauses the honest nodes instead. We expected it to show only stale support. In three syncs of an earlier version,
the client also overruled heavier claims within 0.1 s of their arrival, because they had come after their window.

## Forks that could not win

Half of all seeds made a hostile node name honest blocks as its ancestors. Its own proof refutes that, so with seed 1 ten phones
that knew only the hostile node all refused. The two shipped scenarios with a fork used that seed. A node with a valid chain now
names its true ancestors, the same ten phones adopt its fork, and scenarios, benchmarks and the demo check that as a control.

The same variant made the demo say that the fork had "0.0%" of the work. The client's report took a named ancestor as the fork
point whenever the adopted proof happened to contain that height. In 10 of 24 runs of 0.3.0 at 200,000 blocks it gave a height above
199,500 for a fork at 150,000. Changing the demo's variant only hides that, so a test now forges ancestors and reads the report.

## Excuses without an end

| excuse | before | now |
|---|---|---|
| a clock step | for ever, and for any rewind | until 10 s after the reset, and only for blocks saved since the step |
| a start at height 0 | after any damage | while the segment with the tip is damaged |
| a corruption error, in `audit/` | if the node was ever damaged | between the damage and its repair |
| a remembered peer, in `audit/` | unless it answered in 0.1 s | none |

The targets of `measure-adversaries` are those of 0.2.0 again. 0.3.0 had raised 750 headers to 999 and 1.5, 5 and 10 s to 20 s, dropped
the limits on bytes, and accepted any refusal under `close-race`.

## First results with the new client

`scripts/check-release` took 15 minutes at commit 86b6190, before relayed claims, at a load average of 100 to 200. None of the 19 scenarios had
a violation. Nine missed a bound on time, refusals or retries, most of them with a starved generator. `hostile-third` missed with a generator that kept up:
3 of 509 syncs refused, and p99 was 21 s.

`measure-adversaries` found no wrong tip and no failed control in 12,768 syncs. It missed the header target 9 times (818 at most), the byte
targets 806 times (753 KB) and the time targets 2,774 times. 417 syncs with no honest peer ran to the deadline, and 25 with one late honest peer
refused although the hostile ones answered.

`audit/` found five wrong `not_found` results in 95 checks. In four, honest peers that had agreed with the tip were not asked. After the wallet's fix it found none in 61.

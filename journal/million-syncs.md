# A million syncs that finish

## Problem

The first attempt at a million simulated syncs hung on one that spun, and printed nothing: its progress bar needed a terminal, and
findings appeared only in the final report. The classifier of [simulator-judge.md](simulator-judge.md) also still let a lagging replica answer for
its peer, and had gained justifications for refusals after failed runs.

## Spinning syncs

| option | result |
|---|---|
| The old limit of a million events | It does not count actions, and cannot end a loop inside one call. |
| One second of wall time for a sync | Depends on the machine's load. |
| One second of CPU time for a sync | A legitimate sync under a flood has 52,000 events and takes 0.9 s. |
| **4,000 actions and timeouts in one virtual second** | Built. It is deterministic, and the run continues. |
| **0.8 s of the thread's CPU time in one event** | Built for loops inside a call. A thread cannot be stopped, so the run ends with the sync's indexes. |

## Cost

The aim was a run several times cheaper, on the guess that mining and the simulated network dominate. They do not: 98% is inside the
syncs, and 71% in the client's state machine. The shares are from `perf` over 3,800 syncs.

| change | gain by itself |
|---|---|
| A signature that this process has made is not verified again. A changed key, message or signature still is. | Verification fell from 18% to 2% of the time. |
| Three scans in the client that were quadratic in its claims or requests | 13%, with an identical report |

The remaining profile is flat. The client plans and schedules from scratch after each input, which keeps it simple. Not tried: skipping that for an
unrequested datagram. Syncs with junk datagrams are 14% of the time.

## Justified refusals

A model that had not written them reviewed each against the design.

| justification | decision |
|---|---|
| Junk filled nine tenths of the link | Narrowed. It covered any reason at any time, and a link with a tenth to spare has no queue. It now needs the deadline and a queue of 4 s. |
| `silent_higher_claim` while the stored chain outweighs the honest one | Narrowed. A claim that reaches the stored work must have arrived. |
| A claim is unserved however rarely it is asked again | Removed, because time that the client holds back does not count. It must ask once per timeout. A first limit of 3 s was wrong: after a broken frame and an expiry the client waits 4.5 s. |
| `silent_higher_claim` stands for `deadline` at the deadline | Kept. It needs the same causes. |
| No timely honest peer was asked | Narrowed. The client must have widened its sample. |

## Replicas

Any supporting claim answered for all machines of its peer, also an ancestor's, from which the winner can be a short fork. Now only a ready
machine whose chain contains the winner does. The client already followed that rule. The case that the rule still allows is counted as `lagging_replica`. We expected old blocks
of the honest chain there, but 21 of the first 28 were on an orphaned branch. Asking every machine would end it, at 4 s for each dead one. It stays.

## Controls

Of 450 lighter forks in the test's share of the run, 105 win without an honest peer. The others forge their work or their ancestors, or are not served. In the
decision tests, none of the three seeds of `private-fork` could win. Even seeds now name their true ancestors.

## What the early runs found

| run | violation | cause |
|---|---|---|
| 60,000 syncs with a random policy | 1 lighter tip without the quorum | A relay was asked for a peer whose signing key the client lacked, so its claim arrived and was dropped. Only the untrusted policy had prevented that request. |
| 350,000 syncs | 1 early overruling of a dead peer | A retry came 508 ms after a refusal and the timer ran on, because its tolerance was in link time, which stops on a busy link. |
| 100,000 syncs with a random policy | 1 wrong tip, 1 early overruling | One relay request went by both carriers. The second answer had an honest claim that the first lacked, and was dropped. |

The first two were fixed in the verifier, and the third in the table of requests. The classifier was not changed for any.

The million ran at cfddaf1, before the third fix, in 34 minutes and 230 CPU minutes; the earlier estimate was 360. Its first 3,800 syncs give the same
report after that fix, at 569f011, where the random policy ran again. [simulation.md](../docs/simulation.md) has the results.

## Two further runs

A change of the retry policy looked too small to need another million. That run (3ed336e) had one early overruling: trial 4114, sync 17. A read had set the
link time back, the retry of a refused connection was scheduled from the older, higher time, and came after 680 ms while the timer ran on. The peer had really crashed.
Retries are now scheduled from the run time of the failure. The run at 4867e41 has no violation, and 4,155 needless refusals instead of 3,900.

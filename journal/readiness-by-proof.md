# Readiness by proof

## Problem

A deep fork's headers show more work only in their last batch. Until then a heavier fork and a cheap one give a node the same inputs, so every
rule that awaited the first also gave a hostile seed that time ([T29](bugs/t29-ready-during-fork-download.md)). 0.4.0 rationed it: 60 s a day for a minority,
three attempts, eight leaders, eight restarts. Three trackers inferred those events from seven fields of each peer, and a node was still ready on a lighter
fork for most of a slow download.

## Decision

The node asks the question that a wallet asks. `claim_audit` opens blocks at depths 0, k, 4k, 16k and so on, takes the last one that the local chain has too,
and samples the work after it. It uses the proof crate's `Opening`, `KnownHeaders` and `SampleLog`. Audits and downloads send three kinds of event to one table of
proved chains, and a claim without a proof gets one wait. Real work bounds everything else, so repeated blocks may count without limit.

One of three seeds has a heavier fork of a chain of 200,000 blocks, behind a link with a queue of 16 KB. The table has the seconds for which the node was ready on its
lighter fork, until it adopted the other or 260 s had passed. Each is one run of real processes, with `tc` on loopback.

| link | depth | lead over the lighter fork | node | 0.4.0 | first version | now |
|---|---|---|---|---|---|---|
| 2 Mbit/s | 50,000 | 50% | ready | 0.2 | 0.2 | 0.2 |
| 128 kbit/s | 21,000 | 50% | ready | 211 | 3.3 | 1.7 |
| 24 kbit/s | 50,000 | 50% | ready | 120 | 11.5 | 11.5 |
| 24 kbit/s | 50,000 | 50% | starting | 188 | 4.5 | 0 |
| 24 kbit/s | 50,000 | the least that `reorg` mines | ready | 203 | 110 | 54 |

**Costs.** On the slowest link 0.4.0 first became unready after 4 s, and the audit needs 12 s, or 54 s in a close race. An unproved claim delays a start by 8 s instead of 5.
The code did not shrink: the readiness has 1,919 lines instead of 1,916, and the audit 341 more. The rules went from 877 lines to 756, but the seeds' votes, the clock, the
problems and the announcements among the known tips all remain, and the known peers are new.

## Options for the audit

These were compared by argument.

| option | why not |
|---|---|
| Run the client's sync against the seed. | It first downloads the proof, which the bound on real work does not need. It refuses a close race and an unready peer, and it knows the local chain only as a stored proof. |
| Find the fork point by prefix roots, as a wallet does. | The node has the whole chain, so any opened block locates the fork. Samples that hit common blocks refine it without another round. |
| 64 bits, as for a wallet. | A false pass selects no tip, and costs 3 minutes of readiness. With 20 bits, 128 samples show 90% of the work instead of 71%. |
| Await the claimed work after an audit. | A seed could add 5% of unmined work to the honest chain, and keep each node that catches up unready for 3 more minutes. |
| Fix a chain as distant when it is proved. | One withheld block on top of the honest chain would do the same. The table compares each chain with the current tip. |
| Name only the proved work as a known tip. | An audit shows half to nine tenths of the work, so a wallet could adopt a fork between that and the claim. The seeds' announcements stay known tips. |
| Treat a close race as unproved. | Two halves of a partition are the usual deep fork, and the node would be ready for the whole download. |
| Treat a close race as proved. | An orphaned branch with a little unmined work passes too, again after each block. So it counts once a day. |
| Stop every miner for a proved chain. | A peer that repeats the same blocks would stop the miners whose work ends its lead. |

## Wrong guesses

- **Only the audit's result matters.** A close race has shown enough after half of its samples. Each answer is now an event, which took it from 110 s to 54 and 61 s in two runs.
- **8 s between two responses is enough for any link.** At 24 kbit/s a starting node was ready for 4.5 s, with or without the audit's answers as progress. The connections' counters
  showed 8 s without a byte of headers while the audit's response crossed. Valid data of a deep fork now extends the wait by 20 s, up to 60 s in all.
- **60 s for each key is a bound.** Hostile seeds that claim in turn added theirs up. They share 300 s again, as in 0.4.0.

## An old disk

A restored miner without seeds was ready at once, filled 20 hours with cheap blocks, and outmined the 36 that it lacked (N36). It knew no peer, but two knew it.

- A miner with an old tip listens for 4 s, and gives inbound claims their wait. Followers redial each second. Other nodes do not wait, because a wallet treats them as lagging peers.
- The node saves the sockets of its last 32 outbound peers. At a start it dials those and the listed peers.
- Only a follower with a free outbound connection redialed. Twelve that had found each other left the miner unheard, so one with an old tip and no seed now probes one each second. Redialing would make a full seed evict without end.

That first fix gave the known peers 60 s. A miner that reached only an equally old listed peer for that long, or had no seeds and reached nobody, still replaced the blocks.
Now no timeout replaces an answer. The node polls the peers that it knows with short connections, since 8 outbound ones cannot show a majority of 24, and dials any that has more work.
Two majorities of the list overlap, so one answer comes from a peer that has the stable blocks, unless most peers have lost them too. A miner has no vote, because its disk is the one in doubt.

| simpler rule | counterexample | now |
|---|---|---|
| Trust a ready peer. | It may have been cut off since before the lost blocks, run 0.4.0, or have become ready on the miner's word. | A miner with a list needs the majority. |
| Every node needs the majority. | Of three nodes the miner dies, and a follower restarts an hour later. It would never be ready, although it could only repeat what the third already vouches for. | A ready listed peer suffices for a node that does not mine. |
| Every node polls the whole list. | A joint start of 1,000 nodes needs a million handshakes. | A node that does not mine draws 32 voters. |
| Every node awaits all its peers for 60 s. | One dead address delays each restart. | Only miners do. The others wait one round of 3 s. |
| Most remembered peers must answer. | A stranger that connects once can fill that file with dead addresses. | They vote only without a list and seeds, and then any two ready peers replace their majority. One would not do: a restored follower becomes ready on the miner's word. |
| No node counts itself. | Two of three nodes could not start without the miner. This failed the reproduction of N36 itself. | A listed node that does not mine counts itself. |
| Any answer counts. | A peer that has the blocks but cannot deliver them yet would be a vote for the old tip. | Only an answer without more work counts. |
| The connected peers' announcements count. | A virtual machine that resumes from a snapshot still has them. | Only polls count, and a miner forgets them after any fault or isolation. |
| A miner with a recent tip needs no answer. | A restored machine's clock can show the time of its backup, and be corrected later. | It mines, but polls anyway, and stops if the tip becomes old first. |
| A flag turns the rule off. | It stays in the configuration until the next restore. | `trusted_tip` names one hash. |

[Later rules](miner-evidence.md) replace those for miners, and end the price and the limits that follow.

**The price.** Of three listed nodes, a miner with an old tip needs both others. If one is dead, the operator must act.

**Limits.** A miner that has lost its whole disk and has no list knows no peer, and listens only for 4 s. A key with several machines is heard if any of them answers.
Without a list, two ready strangers suffice after 60 s, and dead visitors can hold a miner that has fewer than two live peers until the operator acts. A joint start behind health-gated names relies on the 32 remembered sockets, so a much longer list of such names needs `trusted_tip` on one node.

The same file ends the deadlock of names that resolve only for ready nodes (N43), as long as the addresses stay.

## Events instead of ticks

The decision ran every 25 ms while a node was unready, and scanned every seed several times: a quarter of the profile with 1,000 listed nodes. It now runs on a change of its inputs, and at the
earliest deadline that the last decision compared with the time, which `Timer` records. So no second list of deadlines can disagree with the rules. A step of the wall clock has no event, and the lease needs a renewal,
so one tick a second remains. An idle node with two seeds decides at most 115 times in 100 s of paused time, instead of 400. The seeds' reports are limited to the latest 256, and reached known tips are dropped.
The price: a pause of 2 s, instead of 2.75 s, can end the lease.

## The miner's clock and rate

**A step of all clocks (N41).** No seed disputes it, so the miner filled 9 hours, and after the correction every tip was in the future. Setting those blocks aside was rejected:
wallets accept a day of skew and may have confirmed them, and a node cannot tell them from valid blocks under a slow clock ([N21](bugs/n21-deleted-valid-blocks.md)).
The miner instead keeps its earlier time for 10 minutes after a step ahead, since an early timestamp is always valid. A longer step, or a start during one, still stopped the network until the clock reached the blocks ([N57](bugs/n57-start-during-clock-step.md)).

**The rate after an outage (N42).** The miner took its rate from the first difficulty that it saw, which the gap had lowered fifteenfold. Reading it before the gap is filled
fails for a second miner, and for a restart during the recovery. It now takes the highest difficulty among the recent blocks with a maximal timestamp step: 29.9 hashes an interval after the outage, against 30 before.

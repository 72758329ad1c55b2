# Under load, a sync asks its entry again instead of the peer

## The problem

A third of all syncs draw any one peer. When a relay omitted that peer, each of them made a full attempt at it, and sent control requests to the others. Neither is admitted.
The same happened when the peer was unready, on a sibling tip, or the only holder of a new block.

On separate machines with 0.5.0, one prover of 20 got SIGSTOP for 3 s. There were 3 monitors, 32 entries and 32,000 syncs a second, and each figure is one run.
The prototype sent only to its entry for 6 s and then refused, so it was not safe against a hostile entry.

| | 0.5.0 | prototype |
|---|---|---|
| packets a second at the paused prover: before; peak | 1,000; 67,000 | 1,000; 1,000 |
| the same at two other provers | 1,000; 38,000 and 40,000 | 1,000; 1,000 |
| lowest goodput over 5 s | 3,300/s | 25,000/s |
| refused attempts | 12.6% | 2.5% |
| median; p99 | 2.4 s; 23.9 s | 0.55 s; 8.0 s |

## The options

1. **Hold every omitted claim, and make the attempts between pauses that all wallets share.** Not built. Each sync that draws a dead peer would wait about 5 s longer, for as long as that peer is listed.
   The phase needs clocks that agree, and the attempts of a whole period leave in one burst.
2. **A budget for each peer.** Not built. Without monitors every sync must make its attempt in the end, so a budget below the arrival rate means refusals.
3. **Draw again once the monitors mark the peer.** Not built. It changes the bound on the draw, and does nothing without monitors. It would shorten the wait after a crash; see the plan.
4. **The relay answers with a ticket.** It needs no new message. But a ticket has no claims, so a wallet cannot bound the delay that one peer causes by answering now and then.
5. **The relay says whether the peer is alive.** Chosen. A dead peer can bear any traffic, and only a live one needs protection. A relay asks each peer 20 times a second, so it knows which is which.

## The rule

A relay marks a claim as *pending* for 8 s after the peer's last reply, however late that was, or for 4 s if the list has monitors. It also marks an unready claim in the 8 s after a silence.
The mark is a signer with a position that no request has, so it fits both carriers, and earlier wallets skip it. `sync/dispatch/holds.rs` lists what a sync holds.

- **A hold never causes a timeout.** The verifier counts only full attempts, and a held request makes none. So the promises are unchanged.
- **A hostile entry or peer gains at most two holds of 10 s and a restarted window for each sync**, and 1.2 s for a `down` peer, which every sync asks. A second entry is asked after 0.6 s without a quorum, and after 3.5 s with one.
  An entry that marks nothing releases only its own wallets.
- **Listed entries are believed even if they are idle**, because many idle ones can together flood a peer. That replaces a report of the whole network's load.
  An entry with under 20 hellos a second marks nothing: at 4, a peer with a lossy route to it made the median sync take 2.8 s instead of 62 ms. Above that rate such a peer still causes that delay.
- **A tie needs no peer.** A ready, near claim with the winner's work answers for its peer, and of equal tips the planner takes the entry's. So no entry has to store or serve a side chain.
- **A live peer whose relayed claim does not suffice** gets one datagram and doubling repeats during the hold, and no full attempt.
- **A new block is awaited at the entry** while more near peers lack it than have it. A deep fork still goes to its claimants, which admit those rounds.

The mark replaced the guesses about an overloaded relay: the second omission, and the promptness of the first. `Load` replaced the separate counts of busy machines.

## Measurements

Nodes with links of limited packet rates, on one machine. The figures are of one run, on builds before the last two rules. The 0.5.0 column is the failure that each case was written for.

| event | 0.5.0 | with holds |
|---|---|---|
| restart of one peer of 24; links of 100 packets/s, 200 syncs/s behind an entry | all peers collapse | peak of 10 wallet packets/s at that peer, and 3 at the others |
| the same with 15 s of downtime | not run | peak of 42 at the others; the peer has no wallet traffic from 30 s on |
| a tie of two tips | all peers collapse | no wallet packet at any peer |
| outage of 3 s without monitors | the peer's link stays full | 3 packets/s; p99 of 0.32 s afterwards |
| a reorg that only its miner has for 2.5 s, during a fork | its link stays full | 37% and 83% of its link in two runs; all syncs verify within 2 s afterwards |

The population model, with 20 nodes, no monitors, a scale of 200 and seeds 1 to 6:

| | without holds | with holds |
|---|---|---|
| 30,000 syncs/s for 10 s (1): p99; requests of a sync | 18 to 45 s; 6 to 24 | 11 to 22 s; 4 to 6 |
| 9,000/s, one outage of 3 s: p99; requests | 9 to 13 s; 6 or 7 | 3 to 4 s; 2 or 3 |
| the same, outage of 8 or 15 s | 9 to 14 s; 7 | 14 to 15 s; 7 |
| 10,000/s, an outage of 5 s every 2.5 s: verified a second | 5,000 to 5,900 | 5,600 to 8,600 |

(1) Measured with a mark of 5 s.

## What failed

- **A mark of 5 s.** It ended exactly when the last row's nodes returned, and released 5 s of syncs at them: 2,900 to 4,400 verified a second, and a test of that row failed. 8 s covers a restart with its drain.
  An outage of about the mark's length remains the worst case for any value.
- **Marking only omitted claims.** The restart still collapsed all peers, because the draining peer's unready claims were asked for directly.
- **Full attempts at a peer that a relay has shown to be alive.** With 7 of 20 peers on a fork, an overload of 20 s did not drain in the one run with them: 16% verified 50 s later.
  With paced requests, three runs of three drained, as did one of 0.5.0.
- **A second entry after 0.6 s for every held claim.** With one listed entry those hellos took up to 27% of the peers' links.
- **Full attempts once the relays have failed, and direct requests after one omission.** In a model without relays, each lowered the verified share by about 10 points. Both were taken back.
- **Pauses by the relays' clocks**, as a mark on every silent peer for 3 to 6 s of each 10 or 15. After an outage of 15 s the node recovered for at most 3 seeds of 6, also with doubling intervals between an attempt's datagrams.
  The attempts that are under way do not ask the relay again, and last for up to 13 s if a connect completes.

## Crashes and drains behind entries

The `events` benchmark showed that the rule covered only short faults. It ran with 12 peers, 3 monitors and 4 busy entries, at a load that stands for 32,000 syncs a second.
Each figure is one run, beside compilers. Packets are those of the worst second, as a share of the machine's limit.

| build | power loss of 10 s: refusals; that peer; another; serves after | drain of 5 s and restart |
|---|---|---|
| before | 7,628; 1,280%; 300%; never | 0; 230%; not recorded; 13 s |
| control requests go to the listed entry | 366; 676%; 58%; never | not run |
| and the mark lasts 4 s with monitors | 97; 843%; 22%; never | 13; 488%; 13%; never |
| and a hold resumes, and a drain is not pending | 18; 541%; 14%; 7 s | 0; 111%; 15%; 2 s |
| and the wait for known tips excludes the holds; two runs | 589 and 12; 696%; 38%; never | 0; 160%; 14%; 0 s |
| and the entry is asked about a starting peer, with a whole second hold; two runs | 0 and 2; 838%; 15%; never | 0; 507%; 17%; never |

- **Control requests.** In these runs, the entry's answer was a control of an attested sync. That [gave a lighter tip](bugs/t84-entry-answers-closed-windows.md), and was taken back.
  The controls go to the peers, by datagram, and the entry is asked for the missing claim every 1.2 s besides. Its answer can end the attempt or hold it again.
- **A drain collected syncs.** A busy relay marked every newly unready claim, so 4 s of syncs were still waiting when the peer restarted, and then asked it together. Asked at once, it serves them as they arrive.
  If that fills its link, its claims are omitted, and pending for that reason.
- **The 10 s of a sync's holds ran on during its window**, so none was left when the peer returned. They now start again, once.
- **A starting peer blocks a sync for 16 s**, which counted from the sync's start. After a hold of 10 s, the peer had 6 s to become ready.
  The syncs that waited for it asked it directly every 2 s, and never learned that its claim was pending. They now ask a busy listed entry too.

| option | result |
|---|---|
| Draw again once most monitors mark every omitted peer | Not built. It would end a held sync after about 5 s instead of 9 s. But promise 1 would no longer hold for an asked peer regardless of the monitors, and the two draws' risks add up, so every sync would have to draw 9 peers. |
| Controls as relay requests at a peer that is the entry | In the model, the p99 after a long outage rose from 8 to 15 s, and one sync of 650 refused. Provers are equally loaded, so it moves no load. Taken back. |
| Hold a *down* peer for 4 s instead of 1.2 s | It served again after 10 s in one run, and not in the other. Every sync would pay for a hostile one. |
| A relay waits for a peer that has missed a batch but replied within 1 s | One run: it served 10 s after the drain, and never after the power loss. Not kept. |
| Skip a *down* peer whose claim stays pending | Not built. One hostile entry could then hide the heavier side of a partition. |
| Pauses of 2.5 s in each 10 s, with or without restarted attempts; a third of the repeated datagrams | The model's node stayed down for 3 seeds of 3. A closed connect gives a window of 11 s, which outlasts the period. |
| Delete `backoff.rs` | The model does not notice: 5,570 to 8,660 verified a second under power losses, against 5,560 to 8,600. Its pause was measured on starved real nodes, and that was not repeated, so it stays. |

## What remains, in order

1. **A long outage without monitors.** A real node whose link gets about twice its limit recovers after an outage of 15 s. At 16 times it does not: `events entries --events crash-peer` had 4,064 refusals.
   In the model, receiving takes precedence over all work, so `a_node_serves_again_after_a_long_outage` fails at twice the limit.
   The relays need a sign of life that the flood cannot drop, such as the returned node's own requests.
2. **Every sync sends one datagram to a *down* peer that its relay does not hear.** That exceeds one core from 23,000 syncs a second on, so the returned peer often stays overloaded and marked (L32).
   The syncs that drew it before the mark add their attempts, and up to 3 of a run still refuse.
3. **Overlapping faults on one saturated core** ([L16](bugs/l16-slow-recovery-after-faults.md)). The drops now end after 40 s, but the queue of tickets drains too slowly.
4. **A peer with several machines gets every sync's request at each**, and a dead replica a full attempt. That needs a relay request for one machine's claim. Known tips are not relayed either.
5. **Sends and the confirmations of recent payments go to the peers**, whose tickets admit them. [Polls and other proofs](polls.md) go to the listed entries.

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

A relay marks a claim as *pending* for 8 s after the peer's last reply, however late that was. A busy one also marks the claim of a peer that has just become unready.
The mark is a signer with a position that no request has, so it fits both carriers, and earlier wallets skip it. `sync/dispatch/holds.rs` lists what a sync holds.

- **A hold never causes a timeout.** The verifier counts only full attempts, and a held request makes none. So the promises are unchanged.
- **A hostile entry or peer gains at most 10 s for each sync**, and 1.2 s for a `down` peer, which every sync asks. A second entry is asked after 0.6 s without a quorum, and after 3.5 s with one.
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

## What remains, in order

1. **A long outage without monitors.** In the model, receiving takes precedence over all work, so the attempts keep a returned node from giving the one reply that would start the marks.
   `a_node_serves_again_after_a_long_outage` fails. Let an attempt under load ask its entry again every 2 s, so that it can be held, and then repeat the pauses above. First check on separate machines whether a real node stays silent.
2. **Overlapping faults on one saturated core** ([L16](bugs/l16-slow-recovery-after-faults.md)). The drops now end after 40 s, but the queue of tickets drains too slowly.
3. **Controls still go to peers**, over TCP at first if only an entry has answered by datagram. They were the 42 packets above. Let a listed entry's answers count in `Timeouts::record_control` once the sync has a floor,
   and put it first in `controls::list_machines`. Without a floor, a firewall that passes only the entry would let it hide the honest peer.
4. **After a crash, held syncs wait for the mark's 8 s and then for a window.** With monitors, option 3 would end that when the peer is marked.
5. **A peer with several machines gets every sync's request at each**, and a dead replica a full attempt. That needs a relay request for one machine's claim. Known tips are not relayed either.
6. **Sends and the confirmations of recent payments go to the peers**, whose tickets admit them. [Polls and other proofs](polls.md) go to the listed entries.
7. **The models** have no packet limit for each node, no monitors, no listed entries and no phones with an old list.

# Checking every node that answers

**Problem.** Wallets verified the lighter side of a partition while they talked to the heavier one ([T69](bugs/t69-partition-hides-heavier-chain.md)), and no checker reported it.
All three counted a node only after a request for its claim. No scenario and no simulation had a partition with monitors, and `audit/` checked only the floor for such wallets.

**Decision.** Any reply of an honest, ready node binds the sync to that node's heaviest claim, or else to its heaviest tip in a hello, or else to the lightest in its log. Only a fault that was injected into that node excuses it.

| option | result |
|---|---|
| Excuse a node that missed the wallet's deadline for undrawn machines. | Rejected. It would have hidden the lighter tips in a burst, below. |
| Bind the sync to each stated tip. | A false violation in the simulator: an entry left an orphaned branch, and the sync adopted an ancestor of its new tip. |
| Bind it to a hello that follows the same node's claim. | 4 reports in one run of `monitors-mixed`: the network reorganized by one block during the sync, and the adopted tip was the one that those peers had claimed in it. That tip was correct during the call, so the claims replace the hellos. |
| Demand the floor whenever a request for a claim stays unanswered. | False reports in 2 of 16 runs of `monitors-honest-faults`: an unattested sync asked an undrawn entry, whose hello had named a tip that the winner beat. Such a ready tip of an honest node now binds in place of the floor. |
| In `audit/`, go on guessing streams from their sizes. | Rejected: see [K45](bugs/k45-audit-guessed-streams.md). |
| In the simulator, call a lighter tip wrong also after a lost packet or a fault of that machine. | Rejected, because no wallet can tell that from a staller. Such syncs are counted as `overruled_answer`. |

A partition's tests are stricter: no sync may adopt less work than any ready node has, asked or not.

## Other exemptions

| was | is |
|---|---|
| The client's report supplied drawn peers that got no request. | It still adds them, but the traffic must show 8 asked peers. |
| A node's previous tip excused a sync for ever. | For 5 s after the change. |
| The floor was checked only with an unheard peer, and the marks only if there were any. | The floor is checked for each attested sync too, and each monitor's log for each honest key. Every scenario with monitors must run both checks. |
| `audit/` skipped the floor for live peers once any stream had replied. | It reads the streams. |
| A refusal was excused whenever no attestation arrived, or monitors were on a deep fork. | Not if an undisturbed honest entry could attest, or a machine that answered serves that fork. |

The simulator still asks the client which keys it has drawn, because a request to an undrawn machine looks the same. A false answer gains little: the first 8 keys and any skipped one are checked regardless, and so is each reply.

## What the checks found

The scenario has 16 peers, 3 monitors and 2 entries, in five positions, with three runs at once on 3 cores. The simulator has random positions.

| lighter tips | 0.5.0's wallet | first fix | with late marks and monitors |
|---|---|---|---|
| scenario, idle, of about 370 | 239 | 9 | 0 |
| scenario, a burst of 200, of about 1,190 | 527 | 81 | 5 |
| simulator | 393 of 2,400, with marks on both sides | 33 of 6,000, and some with no mark | 0 of 2,400 |

- An unattested sync ignored the marks of the one monitor that it reached, and marks that came after the draw.
- In a burst, the few nodes of the heavier side serve every phone's audit, and missed the deadline of an undrawn machine. The simulator has no CPU time, and did not show that.
  Since such a tip gets a whole timeout after any sign of load, one run of all five positions had no lighter tip.

## Two gaps

A model that read the Rust checker and wrote none of it found these. Both are closed.

| gap | now | planted violation |
|---|---|---|
| Any honest node's ready hello replaced the check of an unattested sync's floor. If that node was then killed or paused, its answer bound nothing either. | Only a tip that binds replaces the floor. `audit/` never had this gap: it counts only claims as heard. | `stated_tip_of_a_node_that_then_fails_does_not_replace_the_floor` |
| A claim overrode the same node's later hellos at any depth, in both checkers. | It excuses only a hello whose tip is within k blocks of the adopted one. | `deep_reorg_after_the_claim_of_a_peer_binds_by_a_hello_or_another_claim`, `test_claim_does_not_excuse_a_distant_hello` |

The second gap hid a fault of the wallet, which ignored a drawn peer's hello ([T82](bugs/t82-hello-of-a-drawn-peer.md)).

## The floor where no entry can attest

Two positions of the partition scenario need no check of the floor ([why](bugs/flaky-unattested-partition.md)). A second model, which had not made that change, confirmed it:
the floor applies only to an attested sync or one with an unheard peer, so the requirement tested which machine a hedge chose. Both positions still allow no lighter tip at all after the marks, which implies the floor.
`the_floor_holds_whichever_side_has_most_monitors_and_no_entry` checks them in virtual time, with every sync attested and no marks.

## Open doubts

- **The load's observer had three exemptions for joint replies,** found by reading. A joint answer may now end only in a tip of its own relayed claims, or in any claimed one if those were lost.
  The answer, its repair and its tail are each recorded without the others. One case stays unrecorded: a body that needs both an answer and a repair, if the answer's claims have a second tip. An honest node's bytes can then be of two updates.
- **Two partition scenarios adopted lighter tips on starved cores,** in 2 and 11 of about 240 syncs of the burst, at b9f7a404. That was a fault of the wallet: [T88](bugs/t88-starved-down-peer-was-late.md).

# One evidence for the whole call

## Problem

`docs/security.md` said that only the verifier can cause a wrong tip. But claims also arrive after the decision, in payment queries, resends and late datagrams.
The client judged those by a second rule, with its own definitions of "near" and "audited work", and could override the verifier's `Missing::Comparison`. That rule had no mutation tests, the simulator never ran it, and T30 and T35 were bugs in it.
After a network change, promise 2 also rested on 68 calls of `yield_now`, a number derived from a private constant of the runtime.

## Options

| option | result |
|---|---|
| Restart the sync for every claim that `check_adoption` does not accept | No second rule, but a new block in each attempt starves the call. The extension fetch and the audit margin of 0.4.0 existed to avoid that. |
| Ask for no claim in queries | Payments need to know the peer's tip, and an honest peer that is heard only there would no longer protect the wallet. |
| **Add the claim to the finished sync, and let that sync continue** | Chosen. Proofs and samples are kept, so a later claim costs only what it adds. The last step asks nothing new of the queries, so it ends. |

`check_adoption` now runs after the queries. If the tip fails, the sync resumes. If the old tip then passes, as an ancestor of a new block does, the queries' results stand. Otherwise they are repeated for the new tip.
A network change is an input, after which a machine reads its sockets and ends as after a suspension.

## What changed for users

The second rule was more lenient in one case. It ignored a peer's switch to a deep fork with no more work than that peer had claimed before. The verifier calls such a fork a close race if it has over 80% of the work, as it would for a first claim.

A first version kept the old tip whenever it still passed. A resend that met a new block then reported the tip before that block, where 0.4.0 reported the new one. So a call follows one new block, and only then keeps its tip.

A suspension, a network change and a new list still start a new verifier, which inherits every claim and drawn peer. Its windows and attestations must be new.

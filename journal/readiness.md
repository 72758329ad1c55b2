# When a node vouches for its tip

## Problem

A node that returns with an old or empty disk must not tell wallets that its tip is current. It can only
ask its peers, and they can lie in both directions: a claim of more work can keep it syncing forever, and a
claim of no more work can make it vouch too early. After a power cut all nodes start at once, and none is
ready to confirm another.

## Options

These were compared by counterexample, not by timing. Each counterexample is a test in
`crates/superblock-node/src/readiness/decision/tests.rs` or `crates/superblock-node/tests/network`.

| rule | counterexample |
|---|---|
| Ready when the tip is recent. | A network that paused has no recent tip, and its miners wait for readiness. |
| Ready when no peer claims more. | One peer claims the maximum work. |
| Ready when a majority claims no more. | Seven stale peers outvote the honest one during its download. |
| Ready when a ready peer agrees. | After a simultaneous start nobody is ready. |
| A claim expires after a timeout. | The peer reconnects, raises its claim or takes a new key. A 10 s honest download outlasts the timeout. |
| Inbound peers count. | They have no identity, so one machine can be 64 of them. |

## Decision

Only outbound peers count. A claim gets 5 s once per key, for at most 16 keys besides the seeds. Only real
work extends that: valid headers up to a cap, and flushed heavier blocks without one. A third status,
`Settled`, means "I know of nothing heavier", and a quorum of it breaks the deadlock of a simultaneous start.

The costs are 5 s per start beside a silent liar, and 0.5 s per simultaneous start: the first node of an
8-node devnet was ready 0.54 s after it opened its store. A node that restarted 8 blocks behind its ready
peers was ready 0.3 ms after it saved them.

The rule cannot be exact. If the only honest peer needs more than 5 s for k blocks and another peer confirms
the old tip, the node vouches for that tip until the next partial commit. A longer grace would narrow that
case and let every liar delay every start by as much. To a wallet such a node is a lagging peer, which
loses to any peer with more work.

# K43: four wrong tips under an overload were never explained

Found by a model that read the journal and wrote none of the product. Case: `overload_gives_lighter_fork`.

**Symptom.** On an intermediate build, 4 of 50 wallets behind the load's address adopted a lighter fork. They had no monitors, and one honest peer of eight.

**Reproduction.** That build's wallet is not in the history. We ran the parent of 0c2f0490, whose nodes still queue hellos with claim requests, on 3 cores instead of 6, mostly with a busy process on the nodes' core.
One of 500 wallets behind that address adopted the fork, in one of 10 runs. Of the runs that were counted, it was the only one whose generator reached its full rate: 86,000 syncs, against 23,000 to 75,000.

**Evidence.** That sync ended after 4.05 s, and reported that the honest peer had not answered within its window. A machine that replies or completes a connect gets 11 to 13 s.
So by the wallet's account nothing had arrived, which is [T8](t8-overloaded-honest-peer.md). The two paths that were [closed later](../window-rule.md#the-overloaded-honest-peer) need a reply or a delayed attempt, and the time excludes the second.
The six runs that traced the wallets' system calls had no wrong tip, so no independent record confirms that.

**State.** The cause of the original four is not proved, and nothing was changed for it. Both checkers now report a lighter tip after [any reply](../answering-nodes.md) of an honest node, so a recurrence that is not T8 is a violation.

# W67: one hostile peer lowered the count of a repeated payment

Found by a model that tested the wallet and wrote none of it. A regression of 0.5.0. Also listed as K7.

**Symptom.** A miner repeated an old payment, and one hostile peer of 8 proved the new block: 3 confirmations instead of 223. Case: `repeated_payment_gets_few_confirmations`.

**Cause.** The first proof ended the search. Nothing proves that a block is a transaction's first, so only an honest peer's answer shows an earlier one.

**Fix.** A proof ends the search only if its block is stable. Otherwise all peers of the search are asked, and the earliest proven block counts. They get 2 s or 8 round trips, and 8 s behind a proxy, so that a
staller delays a proven payment no longer. A location that is not earlier is not opened.

| option | result |
|---|---|
| Always ask all peers, as 0.4.0 did | Exact at any depth, but every confirmation makes 8 connections again, which cut a cluster's capacity to 15% at 12% payments. |
| **Ask all until a proven block is stable** | Built. The count is exact while it can change a wallet's decision, and otherwise a true count of at least k. |
| Ask two peers | It passes the case, and fails against two hostile peers. |
| Reject blocks that repeat a transaction | A change of the consensus, under which stored chains could be invalid. |
| A signed bit in each claim: "my last k blocks repeat a transaction" | Not built. It would cost nothing on an ordinary chain, but a claim has no spare field that wallets and relays of 0.5.0 pass on, and nodes would look up every mined transaction. |
| That bit as a fixed node in the claim's Merkle path | Not built. Old wallets and relays pass any node on, and a claim without it counts as unknown. It would remove the cost below, but add 20 bytes to each claim of every sync, and halve the claims for one signature from 32 to 16. |
| A bit in `list_version`, or in an ancestor's hash | Old wallets would download a list, or lose an ancestor. |

**Found in the fix**, by a model that tested it and wrote none of it. With a fixed 2 s, the honest peers were too late on a link with a round trip of 600 ms.

**Tests.** `repeated_transaction_counts_from_its_first_block` is that of 0.4.0 again, with 160 calls. `confirmation_of_a_recent_payment_asks_each_peer_once_and_waits_2_s_for_a_stalled_one`.

**Cost.** `confirm` of a payment that is less than k deep makes 8 connections instead of 1, and takes 8 round trips instead of 5 in the virtual network. Each of those peers learns the id. A follower or a send pays that once,
with its sample of 3 peers. The `load` command confirms old payments, so its figures do not show this cost.

A listed entry is asked first, which makes 9 connections.

Five tests required one request for such a payment. They now require exactly one for each stable payment, and exactly one from each peer for the others.

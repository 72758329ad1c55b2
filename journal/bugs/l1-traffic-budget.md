# L1: only its deadline bounded a call's traffic

Left open by the fix of [L1](l1-lasting-collapse.md).

**Symptom.** With peers that reset connections, a network change every 700 ms and a timeout of 10 minutes, one sync sent 30,005 datagrams, and one send made 68,568 connects.

**Cause.** Each retry rule had its own pace, no rule had a total, and each restart began again.

**Fix.** `RequestTable` deducts every transmission from one [budget](../../docs/architecture.md#load-and-floods) that all sessions of a call share. A state machine ends in the step in which a request is denied,
so no timer expires after that. Waiting instead would let a timer run without its repeats. After a denial, a search reports no `not_found`, and no list is stored while a peer has named a newer one.

**The limits** come from 95,742 budgets in the client's and the simulator's tests, run without a limit. The median had 12 single packets, and the 99th percentile 106. The largest, but for the random policy, had 462, and 96 connects.
Full attempts took 152 packets and 125 connects at the 99th percentile, and up to 1,709 and 1,509, because a closed port is retried every 250 ms. Answers do not refill the budget, since a hostile peer can answer without end.

**Failed attempt.** One allowance for all full attempts failed `failures_of_hundreds_of_rounds_share_their_plans`. Its 7 peers claim different tips from 8 machines each, and overruling them takes 14,187 packets
and 9,723 connects. Such peers now have a separate, large allowance. A smaller one needs a verifier in which one timeout of a machine stalls all its claims.

**Cost.** A sync refuses before its deadline once closed ports, resets or an outage have caused 768 connects. Hostile peers can cause that, also with `supporter_count`.

**Tests.** `traffic_budget.rs` in the client's `tests/decision` and `tests/wallet`, and `requests/tests/budget.rs`. Six of the first two files' tests fail without the limits.

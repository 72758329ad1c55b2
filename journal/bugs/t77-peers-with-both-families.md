# T77, T78: a listed address without a route delayed or stopped each sync (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Each peer was listed with both address families. An IPv4-only phone took 4 s, and refused beside a download (T78). An IPv6-only one never verified.

**Cause.** An IPv6 address without a route was a silent machine, and an IPv4 address without one had no address. A name's addresses without a route are left out instead ([T18](t18-outage-at-the-start.md)).

**Attempt, undone.** In 12ff5caa, such a listed address repeats its peer's address of the other family, and becomes a machine of its own when it gains a route. That does not apply once the call has lost any route.
An IPv4 address also needs a complete answer for `ipv4only.arpa` that has no NAT64 prefix. The IPv4-only phone then took 10 to 15 ms.

| option | why not |
|---|---|
| Remove the address from the candidates | A relayed claim suffices for a peer with one machine, and could come from the removed one. |
| Ignore the IPv4 address after a failed query too | Behind NAT64, a failed lookup would then hide the honest machine, as in [T71](t71-partial-lookup.md). |

**Why it was undone.** A machine whose family gained its first route after the decision was not asked. Another model gave a phone its IPv4 route 5 s late, while the heavier peer's IPv6 address was dead:
4 of 4 syncs verified the lighter chain, and refused without the change. A substitute that counts only if it answers is untried.

A phone with a download and a dead peer refused even with the change (T78). Its inputs are those of the flood in [T72](t72-flooded-link.md), because the interfaces' counters show neither the sender nor the queue.

**Tests.** Both have a case in `cases/open`.

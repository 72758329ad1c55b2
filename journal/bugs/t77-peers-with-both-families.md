# T77, T78: a listed address without a route delayed or stopped each sync (partly fixed)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Each peer was listed with both address families. An IPv4-only phone took 4 s, and refused beside a download (T78). An IPv6-only one never verified.

**Cause.** An IPv6 address without a route was a silent machine, and an IPv4 address without one had no address. A name's addresses without a route are left out instead ([T18](t18-outage-at-the-start.md)).

**Fix.** Such a listed address repeats its peer's address of the other family, and becomes a machine of its own when it gains a route. That does not apply once the call has lost any route.
An IPv4 address also needs a complete answer for `ipv4only.arpa` that has no NAT64 prefix. The IPv4-only phone now takes 10 to 15 ms.

| option | why not |
|---|---|
| Remove the address from the candidates | A relayed claim suffices for a peer with one machine, and could come from the removed one. |
| Ignore the IPv4 address after a failed query too | Behind NAT64, a failed lookup would then hide the honest machine, as in [T71](t71-partial-lookup.md). |

**Tests.** `a_listed_ipv6_address_repeats_the_ipv4_address_of_its_peer_until_it_gains_its_route`, `an_address_whose_family_has_lost_its_route_gets_no_substitute`,
`a_listed_ipv4_address_gets_a_substitute_only_if_an_answer_shows_that_there_is_no_nat64`.

**Cost.** The routed machine gets each claim request twice. As for a name, a machine whose family gains its first route after the decision is not asked. Before, the sync waited 4 s for an IPv6 route, and refused without an IPv4 one.

**What remains.** An IPv6-only phone whose resolver fails still refuses, for the reason in the table (T77). So does a phone with a download and a dead peer (T78):
its inputs are those of the flood in [T72](t72-flooded-link.md), because the interfaces' counters show neither the sender nor the queue. Both have a case in `cases/open`.

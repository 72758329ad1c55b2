# K5, K6: an honest machine that the wallet never reaches

Found by a model that read the journal for undeclared faults.

## K5: only the floor protects a wallet that cannot contact a peer

With all monitors compromised, a fork won 3 of 248 calls.

**Fixed in part.** The tip of the entry, the one machine that a browser does reach, [now counts](../advisory-tips.md). An honest entry thus protects a wallet against compromised monitors.
Test: `an_honest_entry_or_down_peer_exposes_inflated_work`.

**No fix exists for the rest.** If the entry and most monitors are hostile or on the lighter side, no byte from an honest node of the heavier chain arrives. The wallet sees exactly what it sees on a healthy network with a dead peer.
Refusing after a failed lookup would not help: whoever controls the resolver can give a silent address instead, and that machine's window closes.

## K6: several machines behind one address

**No fix exists.** The balancer chooses the machine, and the wallet cannot count them. However often it asks, each request may reach the one on the orphaned branch. Operators must list each machine's address.
`a_heavier_machine_behind_the_same_address_is_heard` is the expected failure.

With `supporter_count`, one machine answers for its peer by definition. That option is off by default.

# L10: one restart, tie or reorg collapsed the peers

Found by models that tested the network under load and wrote none of it.

**Symptom.** Behind entries, a clean restart of one peer or a tie of two tips overloaded all peers for as long as the load lasted. Without monitors, a peer stayed overloaded
after an outage of 3 s, and so did the first holder of a reorg.

**Cause.** Every sync that drew the affected peer asked it directly, with no admission, as soon as a relay omitted its claim or relayed one that did not suffice.

**Fix.** A sync [holds those requests](../holds.md) while it can expect the answer at its entry. A sibling's claim suffices, and a tie goes to the entry's tip.

**Tests.** `decision/holds.rs`, `a_node_serves_again_after_a_short_outage`, `an_omitted_claim_is_pending_only_after_a_recent_reply_however_late`.

**Cost.** Under load, or behind listed entries with 20 hellos a second, the syncs that draw a peer in the 8 s after its crash wait up to 10 s longer. A hostile peer, or hostile entries, can cause that delay too.
A `down` peer that is dead costs a loaded sync one more round trip. The relay's answer has a new mark, which earlier wallets ignore. Earlier nodes send none, so upgrade the entries first.

**Open.** In the model, a node without monitors stays overloaded after an outage of over 8 s: `a_node_serves_again_after_a_long_outage`.

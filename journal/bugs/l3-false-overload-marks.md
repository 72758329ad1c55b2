# L3: anyone can make a node mark an overload

A regression of the fix of [L1](l1-lasting-collapse.md).

**Symptom.** With 40 datagrams a second from one address, a node marked its claims to every wallet. Syncs on links that filter UDP then took 33 to 36 s instead of 5 to 10 s.

**Cause.** The node summed all reports of losses, which are unauthenticated, and all drops, also those from the overflow of one source's queue.

**Fix.** The losses of a source mark only the replies to it. A mark for all needs 8 sources and a tenth of all, each counted once in 4 s. A source's reports count only once it has returned a cookie,
so forged addresses do not. The node's own drops alone would not suffice: at a packet limit it sees none.

**What remains.** Eight real addresses or /48 prefixes can still mark a node that few phones use. Whoever shares or forges a phone's address can mark the replies to it.

**Cost.** A table of 28,000 sources. The cases send all load from one address, so only the population model tests the mark for all under load.

**Tests.** `losses_that_one_source_reports_set_no_overload_mark_for_another`, and those of `server/overload.rs`. `reports_of_eight_sources_mark_only_their_own_replies` is an expected failure.

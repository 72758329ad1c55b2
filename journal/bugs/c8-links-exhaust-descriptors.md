# C8: a scenario of 100 nodes with `link` ran out of descriptors

Found by a model that tested the tools and wrote none of them.

**Symptom.** "Too many open files" at a limit of 20,000, before any node started.

**Cause.** Each node lists every other, and each of the 10,000 pairs had a proxy with two sockets.

**Fix.** Nodes that no event of the scenario tells apart share their proxies. That scenario now passes, with a sampled peak of 2,614 descriptors at 5 syncs a second.

**Test.** `nodes_share_a_proxy_only_if_no_event_tells_their_links_apart`.

**Limit.** Links with `kilobits_per_second` still need a proxy for each pair, because each has its own rate.

# N25: probes and surveys evicted a full node's inbound peers

Suspected by a model that read the fix of [N22](n22-replicas-at-two-sites.md), and reproduced by the model that fixed it.

**Symptom.** A node with no free inbound slot lost a peer to each probe and each survey, although both close at once.

**Cause.** Every `Hello` got a slot.

**Fix.** A probe reads the machine's `Hello` first, and sends its own only if it keeps the connection.
A full node answers a survey's request for the time without a slot. A peer with the same `Hello` as a survey gets its slot with its next message.

**Tests.** `probe_evicts_no_inbound_peer`, `survey_gets_the_time_and_evicts_no_inbound_peer_but_an_empty_node_does`.

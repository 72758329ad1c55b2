# T83: no sync asked an honest heavier peer that was attested faulty (partly fixed)

Found by a model that tested partitions on real processes and wrote none of the code.

**Symptom.** The link between two sides dropped packets over 1,400 bytes. From 16 s on, 35 of 35 syncs verified the lighter side, and `/v1/peers` still showed `down` until 34 s.

**Causes.** Probes are small and pass. A monitor's audit used full segments, unlike a wallet's, and timed out. One failed audit sufficed for the attestation ([T75](t75-marked-stallers-delay-syncs.md)), and no sync asked a faulty peer.

**Fix.**

- A node's audits, probes and list requests ask for a wallet's segments of 1,220 bytes, so that path fails no audit.
- A faulty mark needs three failed audits again.
- A sync asks faulty peers like *down* ones, with a limit of their own. They get the same time for a claim, a ticket, their own load and passed samples.

A first fix asked one faulty peer, only on an idle network with a listed entry. Counting only refuted audits would make no staller faulty.

**Tests.** `a_heavier_side_that_is_attested_faulty_gives_its_tip`, `audit_asks_for_segments_that_fit_packets_of_1280_bytes`, `attestation_names_a_staller_as_faulty_only_after_three_failed_audits`.

**Cost.** Two dead faulty peers take a sync to 928 ms, against 750 ms in `dead_peers_and_a_dead_monitor_cost_at_most_two_hedges`, which is now an expected failure.
A faulty peer can delay a sync like a *down* one, if it says that it is busy. That gives a staller nothing new: it could always stay *down* by dropping one probe.

**Open.** A faulty peer gets no time for the load of other machines, until it has passed 12 samples. With that time, six plain stallers give a busy network a p99 of 6.1 s for as long as they are listed.

# T83: no sync asked an honest heavier peer that was attested faulty (partly fixed)

Found by a model that tested partitions on real processes and wrote none of the code.

**Symptom.** The link between two sides dropped packets over 1,400 bytes. From 16 s on, 35 of 35 syncs verified the lighter side, and `/v1/peers` still showed `down` until 34 s.

**Cause.** Probes are small and pass, and an audit times out. To a monitor that is a staller, and no sync asked a faulty peer.

**Fix.** On an idle network with a listed entry, a sync asks one random faulty peer, with the shortest deadlines. `/v1/peers` has `attested_status`.
Counting only refuted audits would make no staller faulty, and each would cost a loaded network 5 s a sync. Padded probes need a new message.

**Tests.** `a_heavier_side_that_is_attested_faulty_gives_its_tip_on_an_idle_network`, `staller_stays_faulty_after_a_restart_…`.

**Cost.** While any peer is faulty, an idle sync pays for it as for one *down* peer.

**Open.** Without an entry none is asked: two dead faulty peers then took a sync to 928 ms, against a limit of 750 ms. Nor under load: `a_heavier_side_that_is_attested_faulty_gives_no_lighter_tip_under_load`. Hostile faulty peers can take the one request.

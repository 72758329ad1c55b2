# T36: without UDP, dead peers make a first sync refuse (open)

Found by a model that tested the wallet and wrote none of it.

**Symptom.** With UDP blocked and 6 of 24 peers dead, 4 of 300 first syncs refused with `no_network`, and 15 took over 20 s. Case: `dead_peers_without_udp`.

**Cause**, by reading. Before any answer, the backoff allows three connects in 45 s.

**Fix.** None was tried.

**Test.** The expected failure `a_dead_minority_prevents_no_first_sync_without_udp`.

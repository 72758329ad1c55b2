# T59: a silent outage made syncs without TCP refuse

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The network dropped TCP, and every packet for a sync's first 8 s. 51 of 72 syncs refused with `too_few_peers`, against 13 of 48 at a475eb0. Case: `silent_outage_without_tcp`.

**Cause.** Without a quorum, one datagram follows each backoff of up to 16 s. The [fallback](t50-filtered-datagrams.md) from 20 s on made only connects.

**Fix.** Once a datagram has been answered, each of those connects has a datagram beside it.

**Test.** `a_sync_without_tcp_is_verified_after_a_silent_outage_at_its_start`, in which 28 of 80 syncs refused before.

**Cost.** One more datagram for each connect of the fallback. Such a sync can still take over 20 s.

# O38: the documented rolling restart ends all attestations

Found by a model that tested the operator's procedures and wrote none of them.

**Symptom.** Each monitor was restarted once the previous one's `/health` had succeeded. For some seconds none attested, and the syncs that drew a dead peer refused.

**Cause.** `/health` showed the node's readiness, and a monitor attests 5 s later. Also, each reload restarted all probes, which discarded those about to time out.

**Fix.** A monitor's `/health` succeeds only while it attests, and its role applies before the HTTP server starts. Probes restart only if the list has changed.
The test also showed that the monitor's task panicked at a shutdown if the runtime cancelled a probe first. It now ends quietly.

**Cost.** A monitor's `/health` also fails while it hears at most half of the peers, so start the peers without waiting for it.

**Test.** `restarted_monitor_is_healthy_only_once_it_attests`.

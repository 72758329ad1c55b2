# O48, in part: admission measured the host's cores

Found by a model that reviewed the code and wrote none of it.

**Symptom.** Found by reading. A pod with 2 threads and no CPU set averaged `/proc/stat` over the whole host. It could not reach the usage of 65% at which the gate protects hellos, and busy neighbours could raise it.

**Fix.** With fewer threads than cores, the usage is the share of time in which the server's threads are not parked. That includes the time in which another process has their core. Otherwise nothing changes.

**Test.** `one_busy_thread_has_a_high_usage_on_a_host_with_many_cores`.

**Cost.** None known. The behaviour of such a pod under overload was not measured, before or after.

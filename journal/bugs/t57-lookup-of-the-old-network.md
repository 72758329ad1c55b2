# T57: calls waited for the old network's lookups

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A call began on a network with two silent name servers. After `notify_network_change`, `send` gave `not_sent` after 11 s on a working network, and `sync` took 20 s. So did a later call.

**Cause.** Calls share a running lookup, which keeps asking the old name servers.

**Fix.** `notify_network_change` invalidates the running lookups of its resolver, and the next caller starts another.

**Tests.** `call_does_not_wait_for_a_lookup_from_before_a_network_change`, `invalidated_lookups_are_shared_only_at_the_limit_per_name`.

**Cost.** A hanging name can hold 8 threads instead of one. At that limit, callers share the newest lookup as before. A needless notification repeats a slow lookup from its start.
A model's calls refused with lookups of 5 s and a notification every 4 s. That has no test.

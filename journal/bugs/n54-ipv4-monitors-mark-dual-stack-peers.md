# N54: monitors without IPv6 mark every dual-stack peer

Found by a model that tested the monitors and wrote none of them.

**Symptom.** Monitors in a network with only IPv4 marked all four working peers that were also listed with an IPv6 address.

**Cause.** A probe that could not be sent counted as the peer's silence. So did a name that the monitor could not resolve.

**Fix.** A monitor probes only the addresses that it has a route to, in the family of its source address. For a peer without one, the relays' answers and the complaints decide, so a dead one is still marked.

**Cost.** Such a monitor does not notice a dead IPv6 address beside a working IPv4 one. A route that exists and drops everything still looks like the peer's silence.

**Test.** `address_that_the_monitor_cannot_send_to_marks_nobody`.

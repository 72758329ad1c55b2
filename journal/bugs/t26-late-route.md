# T26: a host without a routable address got no window when its route appeared

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A wallet had IPv6 at once, and IPv4 up to 3.6 s later. The honest peer had only an IPv4 address, and 18 of 18 syncs adopted the fork.

**Cause.** [T18](t18-outage-at-the-start.md) watched the unroutable addresses only of a host that also had a routable one. After the first answer, one failed `sendto` also ended a request's datagrams.

**Fix.** Every unroutable address becomes a new machine when it gains a route. A failed datagram for a claim is repeated each second. None of the 18 syncs adopts the fork now.

**Tests.** `the_only_address_of_a_host_becomes_a_new_machine_when_it_gains_its_route`. `a_send_error_moves_only_the_sent_requests_of_its_machine_to_noise` had failed since T18's repeats.
It now requires the repeat for a claim, and none for data.

**Cost.** A peer has two machines with one address in such a sync.

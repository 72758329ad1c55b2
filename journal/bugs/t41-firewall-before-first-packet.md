# T41: a firewall that started before a machine's first packet timed it out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The phone's firewall began to deny all peer traffic after the forked peers had answered, and before the honest name resolved. 4 of 4 syncs adopted the fork.
Case: `firewall_before_first_datagram`.

**Cause.** [T27](t27-local-firewall.md) counted a denial as local only if the same machine had been permitted. The permitted machines had answered, and got no further packet.

**Fix.** After the denial of a machine that was never permitted, the session probes a permitted one, with an empty datagram or a connect. If that is denied too, the failure is local.
It chooses an address of the same class, because many firewalls exempt loopback and private addresses, to which a hostile name can resolve.

**Rejected.** Permission by address family. One name with a broadcast address would make each sync refuse.

**Test.** `a_denied_first_packet_is_a_local_failure_only_if_a_permitted_machine_is_denied_too`.

**Limit.** If no datagram has been permitted, or no open request uses UDP, a firewall that drops TCP packets without an error remains [T16](t16-unheard-honest-peer.md).

**Cost.** Each packet to an address that is always denied is replaced by one to another machine.

# N33: some kernels filter connects only with a capability (open)

Found by a model that ran the tests as an unprivileged user and wrote none of the code.

**Symptom.** A node without `CAP_NET_ADMIN` logs "cannot filter a flood in the kernel". All flood measurements ran as root, so the effect on wallets is not measured.

**Cause.** [The tested kernel](flaky-tcp-filter-without-root.md) refuses a filter on a TCP socket without it.

**Fix.** None. The shipped unit does not grant the capability, because it would let a compromised node change the host's routes and firewall.

**Test.** `a_flood_of_connects_is_limited_although_the_kernel_refuses_the_filter` is an expected failure. It locks the socket's filter, which gives the same error on every kernel and for every user.

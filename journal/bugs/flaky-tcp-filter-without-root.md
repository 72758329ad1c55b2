# Two tests of the TCP filter failed without root

Found by a model that ran the tests as an unprivileged user and wrote none of the code.

**Symptom.** `only_the_connection_attempts_of_a_sampled_source_are_dropped` and `the_syn_of_a_wallet_without_udp_passes_a_filter_that_drops_most_others` always failed with `EPERM`.

**Cause.** The tested kernel, Linux 7.3, attaches a filter to a TCP socket only with `CAP_NET_ADMIN`. UDP sockets need no capability.

**Fix.** Both tests end early if the user is not root and the kernel refuses that filter. As root, which CI is, they always run.

**Limit.** On such a kernel, a node without the capability logs "cannot filter a flood in the kernel" and samples no connection attempts.

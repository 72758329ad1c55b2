# N33: some kernels filter connects only with a capability (a limit)

Found by a model that ran the tests as an unprivileged user and wrote none of the code.

**Cause.** [The tested kernel](flaky-tcp-filter-without-root.md) refuses a filter on a TCP socket without `CAP_NET_ADMIN`. The code said that classic BPF needs no privilege, and all floods of 0.4.0 were measured as root.

**Effect.** The flood benchmark ran alternately as root and without capabilities: `--cores 1 --kinds handshake,join-peer-network`, 400,000 blocks, the `dev` profile, 4 cores of a shared machine.
Each figure is one run's worst of four floods. No call failed during a flood, and no tip was wrong.

| node | capability | sync p99 s | `confirm` p99 s | of 5,000 phones in 10 s, failed without a flood |
|---|---|---|---|---|
| one core | with | 0.78 | 1.19 | 0 |
| | without | 0.81 | 1.19 | 0 |
| a quarter of a core | with | 1.38, 1.46, 1.14 | 2.48, 3.45, 2.00 | 3,448, 3,401, 1,984 |
| | without | 1.32, 5.01, 1.39 | 3.46, 7.08, 3.08 | 4,008, 4,348, 2,660 |

So the filter matters only to a starved node, where each pair of runs was worse without it.

**Decision.** The unit still grants no capability, because this one would let a compromised node change the host's routes and firewall. It gives the node a high CPU weight, which makes starvation rare.
The benchmark and the flood tests now drop the capability, so that they measure what is shipped. Scenarios that run as root still have it.

**Tests.** `without_capabilities_datagrams_are_filtered_and_a_refused_filter_drops_no_connect` and `a_wallet_confirms_during_a_flood_of_connects_from_one_address`.
They replace an expected failure that locked the socket's filter, and so would have failed with the capability too.

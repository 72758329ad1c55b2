# T13: needless refusals and delays (open)

Found by the simulator, and by a model that read the tests' history and wrote none of the product.

**Symptom.** Hostile peers can delay a sync beyond 20 s, make it exceed 600 headers, or send it over 100 KB of unrequested datagrams.
About 0.3% of the [simulated syncs](../docs/simulation.md) refuse for no cause that the check accepts.

**Cause.** Each peer that has not failed keeps its timeouts, because promise 1 needs them. So seven that claim in turn cost over 5 s each.
A phone cannot refuse a datagram before it has arrived. The causes of the needless refusals were not examined.

**Fix.** None was tried. The time went to wrong tips, and none of these gives one.

**Tests.** The expected failures whose messages begin with `T13`. [C1 to C6](c1-c6-weakened-tests.md) lists them.

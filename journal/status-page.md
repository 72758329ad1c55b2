# What the status page and the alerts observe

The page counted each datagram as a client, so an idle node among 24 showed 23 clients. It ignored the kernel's drops and forgot lost peers.
Only one rejected option below was measured. Now 10 syncs and 10 confirmations made 43 claims (23 of them for other nodes) and 10 connections,
and counted as 20 clients.

| question | choice | rejected, and why |
|---|---|---|
| Distinct clients | A set of at most 8,192 hashes of address and session, which samples half as many whenever it fills. It is exact on a quiet node. | An exact set lets a flood choose its size. HyperLogLog miscounts 20 clients in about 1% of cases, and gives no counter. |
| The kernel's drops | `SO_MEMINFO`, which needs one unsafe call. | `/proc/net/udp` takes time for every socket of the machine. `SO_RXQ_OVFL` is not passed on by `quinn-udp`. |
| Dropped SYNs | The listener's drops, only while it has a filter or the server is starved. | Counting always was tried: it includes stray resets, and gave 564 drops for 6,499 connections to idle nodes. |
| An expired lease | A counter per problem. | The gauge is 1 for a second, so scrapes miss it. |
| Relay links, a full pool | Metrics, which the page and the rules evaluate. | Problem codes would put other machines' failures into every node's `/health`. |
| A lost peer | A row until the relay's probes show that it lives. | A row for every closed connection: nodes rotate their peers. |
| Short hashes | A scan of the last 10,000 blocks, in 2 to 9 ms. Interlinks print whole hashes. | The store indexes digests of whole hashes, and a scan of the history would evict the page cache. |

The proof server has had its own threads since the [scheduler](node-scheduler.md), so the HTTP API could call a node healthy
that answered no wallet. The watchdog now monitors those threads too. With all of them stopped by `ptrace`, `/health` gave
`chain_stalled` at the check after 7 s, and `ready` 2 s after they resumed. No automated test does that.

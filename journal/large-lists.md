# Idle CPU time and sockets with a large list

A thousand nodes that listed each other never became ready, and 169 nodes on one address used up its UDP ports. The code showed four causes:

- Each dial compared every address with every unfinished dial. Each inbound connection sorted the whole address book.
- A seed that refuses was redialed once a second, so the rate of dials equalled the length of the list.
- Ten times a second the relay scanned all machines for a probe and for its gauges. Twice a second it built the status page's table.
- The relay held one socket for each listed machine, and made a key exchange for each at its start.

## Changes

1. **Dial queues.** The seeds, and the addresses of each source, are a queue in random order, of which a choice examines at most 64.
   Failed seeds share 32 dials a second, and so do failed discovered addresses. First attempts have no limit: readiness takes
   the end of the dials to mean that every seed was tried. The cost: one seed that returns among 1,000 dead ones is found within 31 s instead of 1 s.
2. **Relay ticks.** Probes rotate with a cursor. A gauge changes when a peer's outcome does. The table is built for each request of the page.
3. **Sockets on demand.** A socket closes 3 s after its last request, and reopens on the same port, to which the peer's cookie and link are bound.
   A link now answers any listed key, because nodes on one IP address can get each other's closed ports. A key exchange waits for its first use.

## Measurements

One node whose listed peers all drop or all refuse its packets, for 8 s from 9 s after its start. The executables ran alternately, three times, on 4 cores
that also compiled and ran tests. Each row includes the changes above it. 0.4.0 is a release build, and the others have the optimized dev profile.

Percent of a core:

| | dropped, 20 | 300 | 1,000 | refused, 20 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| 0.4.0 | 1.1, 1.0, 1.0 | 3.0, 2.7, 2.6 | 6.8, 6.8, 6.5 | 1.2, 1.1, 1.0 | 5.4, 6.1, 5.7 | 22.4, 19.2, 31.9 |
| before these changes | 1.5, 1.3, 1.1 | 4.1, 3.7, 3.0 | 9.5, 8.3, 7.5 | 1.5, 1.4, 1.2 | 8.0, 7.3, 6.0 | 66.0, 35.6, 34.4 |
| 1. dial queues | 1.4, 1.3, 1.2 | 2.5, 2.3, 2.2 | 3.9, 3.8, 3.6 | 1.6, 1.4, 1.4 | 3.5, 3.3, 3.0 | 5.1, 5.1, 4.7 |
| 2. relay ticks | 1.3, 1.2, 1.4 | 1.8, 1.8, 1.9 | 2.2, 2.4, 2.4 | 1.4, 1.4, 1.6 | 2.5, 2.8, 2.7 | 3.2, 3.5, 3.5 |
| 3. sockets on demand | 0.9, 1.1, 1.2 | 1.5, 1.5, 1.9 | 1.9, 2.1, 2.4 | 1.0, 1.3, 1.4 | 2.2, 3.0, 2.8 | 2.7, 3.7, 3.4 |

Sockets:

| | dropped, 20 | 300 | 1,000 | refused, 20 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| 0.4.0 | 59, 59, 51 | 391, 388, 387 | 1089, 1083, 1091 | 29, 29, 29 | 309, 309, 309 | 1009, 1009, 1009 |
| 3. sockets on demand | 59, 56, 59 | 123, 93, 123 | 123, 122, 106 | 29, 29, 29 | 43, 42, 41 | 43, 33, 42 |

At 1,000, change 1 halves the time with dropped packets and removes six sevenths or more with refusals. Change 2 saves another 1.4% of a core.
Change 3 saves no measurable time. With it, 180 nodes on one address hold 12,576 UDP sockets and relay every peer.

One peer was flooded with claim requests from 199 addresses, so that its clients' socket dropped 0.2 to 1.7 million packets, while a relay fetched its claim
about 50 times. Each row has three such floods. No claim was omitted, and no new link was needed.

| list | relay, peers | median, ms | longest, ms | idle share of a core, UDP sockets of a node |
|---|---|---|---|---|
| 24 | new, new | 2, 2, 2 | 16, 21, 10 | 0.8%, 47 |
| 24 | new, 0.4.0 | 11, 14, 10 (during a build) | 38, 34, 44 | 0.9%, 47 |
| 24 | 0.4.0, new | 2, 2, 2 | 4, 5, 29 | 1.0%, 47 |
| 300 | new, new | 8, 20, 9 | 51, 57, 37 | 1.0%, 330 |

## What still grows

- **Inbound links.** A node keeps one socket for each relay that has asked it within 120 s, up to 1,024. They share the listening port. A link must exist
  before a flood begins, so closing idle ones would give up the priority. A constant number needs a second, secret port for relays, which changes the protocol.
- **Readiness.** `SeedReports` scans all seeds several times in each tick, which is 25 ms while a node is unready. At 1,000, such scans of hash maps are a quarter of the profile.
- **A monitor** probes every machine each second, so it keeps all its sockets open.

On 4 cores, 680 of 1,000 nodes were ready 267 s after the first had started, in one run. An idle node takes about 1% of a core with any list, so a thousand need 10 cores.
That fixed part is the next bottleneck.

## Rejected without a measurement

- **A few unconnected sockets for all peers.** A hostile peer could fill the buffer that it shares with honest ones.
- **One local port for all connected sockets**, with `SO_REUSEPORT`. Every peer would know the port, and with a forged source could use up another peer's link.
- **A new port for each reopening.** The first two requests would then wait among the clients' datagrams, at the start of an overload.

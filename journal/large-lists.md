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

After these changes, 680 of 1,000 nodes on 4 cores were ready 267 s after the first had started, in one run. An idle node took about 1% of a core with any list.

## The fixed cost

An idle node made 140 context switches a second. In a virtual machine a wake-up costs 60 to 100 µs, far more than the work in it, so the profile is flat and
the count is what matters. `strace` showed ten loops of 100 to 500 ms, three timers for each of 16 connections, ten probes, five blocking jobs, and a scrub of the whole short chain every 2.5 s.
Tokio's timer wheel also wakes two or three times for one timer, once for each level.

4. **Registrations.** A node remembers the address of each authenticated relay for 2 hours, without a socket. A link closes 4 s after its last request.
   A request on the clients' socket is answered before the scheduler anyway, so a link matters only when that socket overflows. A turn that reads 32 datagrams therefore reopens every link.
5. **Aligned timers.** Periodic deadlines are rounded down to a common grid, so they share wake-ups. Lists, roles, lookups and the floods' filter wait for events. The exchange of lists, a handshake each second, slows to one in 10 s.
6. **Deadlines and skipped jobs.** The selector returns the time of its next dial, and the readiness needs no scan. Merges, overflow files and tip caches start a blocking job only if they have work.
   The pause between scrubs doubles up to 60 s. That delays the detection of damage that leaves the modification time, by up to that long.
7. **Slow probes.** One in 4 s, instead of ten a second. A new registration is answered with a probe, so a restarted node of a short list is registered again at once.
   The status page restores the old rate while it is open. The cost: without wallets or monitors, a dead peer among 24 reaches the metrics within 96 s instead of 2.4 s.
   Among 300 idle nodes, the last pair registers after up to 20 minutes. Until then its first two requests have a client's priority.

`scripts/measure-network`, one run each, with the optimized dev profile on a machine that also compiled. Each row includes the changes above it.

| | nodes, cores | start: CPU time of a node; all ready after | idle share of a core | sockets |
|---|---|---|---|---|
| change 3 (release build) | 100, 3 | 56 ms; 2.0 s | 0.97% | 156 |
| changes 4 and 5, with one probe a second and links of 30 s | 100, 3 | 50 ms; 1.5 s | 0.58% | 61 |
| change 6 | 1,000, 7 | 165 ms; 23.6 s | 0.32% | 60 |
| change 7, and links of 4 s | 1,000, 7 | 66 ms; 9.5 s | 0.24% | 30 |

Release builds on 32 idle cores, alternately, three times:

| nodes, all listed | idle % of a core: 0.4.0 | now | median sockets: 0.4.0 | now | start, ms of CPU time: 0.4.0 | now |
|---|---|---|---|---|---|---|
| 24 | 0.75, 0.68, 0.69 | 0.17, 0.16, 0.18 | 73 | 29 | 36, 46, 44 | 54, 41, 44 |
| 24, with a signed list | 0.82, 0.77, 0.79 | 0.20, 0.19, 0.20 | 73 | 30 | 40, 54, 56 | 58, 44, 50 |
| 250 | 0.95, 0.88, 0.87 | 0.22, 0.20, 0.23 | 524 | 30 | 81, 85, 82 | 43, 42, 44 |

The longer list is still in its first rotation, in which each probe costs two key exchanges and a second request. Its cores also have ten nodes each, not six.

The same with 1,000 nodes, and then 17 sends a second for 30 s with a block each 5 s. This includes the new transaction relay and downloads.

| | 0.4.0 | now |
|---|---|---|
| all ready after, s | 22.0, 18.7, 20.0 | 2.4, 2.3, 2.4 |
| start, ms of CPU time | 640, 560, 600 | 52, 52, 52 |
| idle % of a core, from 20 s after that | 1.61, 1.57, 1.70 | 0.19, 0.18, 0.18 |
| median sockets | 1,026 | 29 |
| % of a core during the sends | 3.16, 3.17, 3.16: all 32 cores | 0.71, 0.67, 0.64 |
| the slowest block's time to 99% of the nodes, s | 6.4, 5.9, 7.1 | 0.21, 0.22, 0.26 |
| nodes that stayed ready | 809, 873, 874 | 1,000 in each |

On 7 cores with the dev profile, 1,000 nodes were ready in 10 to 16 s, and at 2 sends a second a block took up to 0.96 s. There, 17 sends a second fill the cores: blocks took 5.6 to 7.8 s, and 939 nodes stayed ready.

**Floods.** `measure_relay --flood 1` now starts after the links have closed. In three alternating runs the longest answer took 57, 56 and 57 ms, against 65, 57 and 58 ms with permanent links.
No claim was omitted, while the flooded socket dropped about a million packets in each. The control without links took 132 ms and omitted none either, because the kernel's filter samples these 199 sources.
A flood from random sources was not measured.

## Wrong guesses

- Links seemed to be open for every pair of a long list. A cookie lasts 30 to 60 s, so above about 600 peers each probe carried an expired one, and opened none. A probe is now repeated after a new cookie, and a registered sender gets its own back.
- The start seemed to be spent on parsing and keys. With change 6, the server's thread took half, in 32 early probes and in the kernel's scans of 30,000 links on port 7400. Parsing 1,000 addresses takes about 3 ms.
- Blocks took 12 to 16 s in the run of change 6. One send a second had filled the 7 cores, before transactions were pushed over a mesh.

## Roofline

The aim of 0.1% is missed. About 25 wake-ups a second remain: 8 for the keepalives and clock samples of 16 connections, 10 for the timers of two runtimes, 5 for the checks of files and of the log, and the probes and the rotation.
Peers of 0.4.0 disconnect after 10 s of silence, and keepalives also announce transactions. At 70 µs each, those 8 and one tick take 0.06%.
The scrub of a chain that takes minutes to read costs more than all of this: about 0.6 ms for each of its 4 MiB a second, by the short chain's profile.

A monitor probes every machine each second, so it keeps all its sockets open. So does a node whose clients cause a backlog, for its registered relays.

## Rejected without a measurement

- **A few unconnected sockets for all peers.** A hostile peer could fill the buffer that it shares with honest ones.
- **One local port for all connected sockets**, with `SO_REUSEPORT`. Every peer would know the port, and with a forged source could use up another peer's link.
- **A new port for each reopening.** The first two requests would then wait among the clients' datagrams, at the start of an overload.
- **One priority socket for all relays**, selected by a secret in the cookie through `SO_ATTACH_REUSEPORT_CBPF`. One hostile listed peer could fill it.
- **Deadlines on the slots of Tokio's wheel**, which would save 5 wake-ups a second. They would depend on its private layout.

# The carrier of relayed claims

A relay asks each named peer once per batch. It is needed most when phones overload those peers, and one late reply delays
every phone of the batch. So the exchange must not queue behind phones, and must recover from a loss quickly.

## Options

- **Noise** (commit 3975b11): one connection per machine, served outside the scheduler after its handshake. That is the peer link's best
  case. The real one reaches only 8 nodes, has an anonymous dialer, and also carries blocks.
- **Connected UDP** (kept): a claim request with a MAC in its padding. The peer answers it on a socket that it connects to the
  sender's address.
- **Control**: the same datagrams, which the peer treats like a phone's (`--no-links`).

## Measurements

`scripts/measure-relay ROUND_TRIP LOSS EXECUTABLE [--flood INDEX]`: 8 nodes with one worker each, and 1,000 relay requests a second for
10 s, each naming 7 peers. Every claim is verified. A flood offers up to 3 million claim requests a second from 199 addresses, and
overflows the phones' socket. The three variants ran at the same time, three times, on a shared machine of 32 cores with a load average of 70 to 170.

Cells have the three runs' latencies in ms, batching included, and then their percentages of omitted claims.

| round trip, loss, flood | Noise | connected UDP | control |
|---|---|---|---|
| 20 ms, 0, a peer | p99 93, 105, 155; none | p99 95, 107, 119; none | p99 203, 392, 450; 0, 0.15, 2.95 |
| 20 ms, 0, the relay | p99 226, 311, 362; none | p99 246, 349, 381; none | p99 189, 313, 362; none |
| 20 ms, 2% | p99 307, 322, 1,070; 0, 0, 0.20 | p99 119, 127, 715; 0, 0, 0.39 | p99 123, 124, 570; 0, 0, 0.21 |
| 100 ms, 2% | p50 194, 211, 225; 0.30, 0.45, 0.30 | p50 141, 141, 145; 0, 0, 0.14 | p50 141, 145, 146; 0, 0, 0.21 |
| 100 ms, 2%, a peer | p50 193, 208, 243; 0, 0.07, 0.78 | p50 144, 153, 159; 0, 0, 0.71 | p50 182, 197, 220; 0.07, 0.24, 0.45 |

At 100 ms and 2%, every variant has a p99 of 350 ms or more, which two consecutive losses take.

Both carriers isolate the exchange from a flood, and the control shows that this is needed. UDP wins under loss: TCP also delays the
following batches, and a repeated request waits behind the lost one. UDP also needs no second format for 0.3.0. With seven 0.3.0 peers, 20 ms
and 2%, one run had a p99 of 115 ms and no omission.

A flooded relay answered only 29% to 60% of the phones' requests with any carrier, because those share the phones' socket. With the kernel's
sampling of flooding sources (commit 2610a93, at nice -15) it answers 98.5% to 99.4%, with a p99 of 110 to 151 ms.

## Failover

`--failover --nodes 9` pauses each of a key's two machines in turn. No run omitted a claim. The delay is one round trip and 20 ms, so it stays under
100 ms only up to a round trip of 80 ms. Above 190 ms the second answer would miss the 400 ms. Asking both machines always would remove the delay, and double
the signatures.

| round trip | longest latency in three runs, ms |
|---|---|
| 20 ms | 87, 117, 123 |
| 100 ms | 282, 290, 291; without a pause 167, 173, 186 |
| 150 ms | 376, 378, 400 |

## Cost

These figures are the whole process's CPU time at commit 2610a93. They include the delivery on loopback.

- 200 requests a second take 5% to 6% of a core, in batches, probes and wake-ups.
- At 20,000 a second, a request takes 17.3, 17.7 and 18.5 µs, or about 15 µs without that fixed part.
- It took 19.2 and 23.1 µs while the scheduler read the CPU clock twice to queue a request, with 64% of the time in the kernel. Now it charges the mean cost of
  an answer, and a request has one system call of its own. `sendmmsg` was not tried.
- With 19 peers instead of 7, a request at 10,000 a second took 25 to 29 µs instead of 22 to 26, before that change.

## Rejected without a measurement

- **Connecting to a peer's listed address.** Its datagrams have another source behind NAT, or on a host with several addresses.
- **One socket for all outbound requests.** A hostile peer would know its port, and could fill its buffer.
- **One signature for several relays' roots.** Each level of that tree adds 160 bytes to every phone's reply for 8 peers.

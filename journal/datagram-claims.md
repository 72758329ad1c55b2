# Claims by datagram

**Problem.** With Zipf popularity 20 provers carried 7,500 syncs/s against 10,000 required, and 587 syncs per CPU second
against 800. Seven of a sync's eight connections only asked for the tip, and each cost a prover 6 packets, a socket and
three X25519 operations. Across machines 312 of a connection's 501 µs were spent outside the node, on packets, so cheaper
cryptography over TCP, the next step that `transport.md` proposed, could not have reached the target.

**Options for one datagram each way.** Only the chosen one was built. The estimates use 30 µs per X25519 exchange and
170 µs for the one remaining connection.

| option | estimated syncs per CPU second | why not |
|---|---|---|
| Noise NK in datagrams | 1,150 | Forward secrecy for a public tip costs two more operations |
| **Noise N, carrying a fresh key for the reply** | 2,000 | |
| A signature over a batch of clients' nonces | 4,400 | Needs a second key, and shows the claims to the path |
| Session tickets | about 4,400 | Links a phone's syncs |

The reply has a random nonce, because a replayed request repeats the key for another claim. A reply is at most 189 bytes
for a request of 81, so it needs no padding.

**Keeping the state machine.** A connection answers for the tip that it announced. We kept that rule and made the stream
lazy: its handshake names the claimed tip, and the node keeps its announced snapshots for a minute. Treating the peer as
disconnected would have cost a round trip for a second claim and used up its tip changes.

**Gains.** `cluster-load.md` and `prover-speed.md` have the runs.

| | 0.1.0 | 0.2.0 | from |
|---|---|---|---|
| packets per sync | 48 | about 22 | datagrams, less 2 for the probe |
| syncs/s on 20 provers, uniform | 15,000 | 40,000 | datagrams |
| the same, Zipf | 7,500 | 15,000 | datagrams |
| syncs per node CPU second at 10,000 syncs/s, uniform | 587 | 869 | datagrams |
| p99 at 10,000 syncs/s, uniform | 333 ms | 260 ms | a new phone's stream opens during its claims, so it takes 2 round trips, not 3 |
| p99 with silent peers | 4.10 s | 4.79 s | a loss: the fallback to TCP |
| a phone whose network blocks UDP, 100 ms links | 200 ms returning, 300 new | 450 and 950 ms | a loss |

**Three wrong tips that the change introduced**, all found by an independent model's review before any release. Each set
an honest peer aside that 0.1.0 would have heard, with a handshake that waited 2.6 to 3.3 s in the node's queue.

1. The stream that was opened in advance got the request timeout of 2.5 s for its handshake.
2. The wait before the fallback to TCP was spent from the claim timeout.
3. To speed up silent peers, a lazy stream got the request timeout and one round trip (49af8cb, reverted). Hostile peers
   could choose when that started by delaying their claims.

The rule is now that **every handshake gets the whole claim timeout from the time at which TCP is first tried**. That is
where the silent case lost 650 ms, and one decision test's limit for the datagram path has that allowance added. The
simulator's first run with datagrams also had 2 wrong tips in a million syncs from such timeouts, and has had none since.

**The fallback delay** is 600 ms and common to all peers of a sync, so that replacements do not wait again. About 280 ms
would hide the loss above, but would send a second request, four times as expensive, to every prover that is 200 ms behind.

**Left.** One honest peer with a 400 ms round trip and 2% loss, among 15 hostile peers at 20 ms, timed out in 2 of 64,000
emulated syncs with datagrams and in 5 of 64,000 without. A fast first claim turns off the longer timeouts of a slow
link, and 8 hostile peers then complete the sync. This is outside "answers in time", and as old as the timeouts.

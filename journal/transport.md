# Transport: Noise NK, with AWS-LC on the node

This decision holds for connections. Claims have since moved to datagrams: see `datagram-claims.md`.

**Problem.** A sync opens 8 connections, and 7 only ask for the tip. With `snow`'s default primitives a Noise
handshake was 84% of a minimal server's CPU time, and real nodes served about 390 syncs per CPU second.

**Method.** `benchmarks/transport` (commit `8777e4d`, removed since) runs 7 claims of 110 bytes and one update of
7,000 over each transport. CPU: one saturated server thread on loopback, 4,000 syncs. Latency: the kernel's TCP
over a TUN device with a 100 ms round trip, 2,000 syncs; bytes are IP bytes. One run each on an otherwise idle
32-core virtual AMD EPYC (family 25). A run on a busy family 26 machine gave the same order, and 2,260 and 854 ms
for the two Noise p99s.

| transport | prover µs | client µs | bytes | p50 ms | p50 / p90 / p99 ms at 2% loss |
|---|---|---|---|---|---|
| plain TCP (the floor) | 350 | 658 | 11,647 | 202 | 314 / 1,221 / 2,235 |
| Noise NK, default primitives | 2,232 | 2,725 | as below | | |
| Noise NK, AWS-LC | 1,102 | 1,570 | 12,448 | 204 | 338 / 1,222 / 2,235 |
| **the same, connect repeated after 300 ms** | | | 12,448 | 204 | **317 / 536 / 842** |
| TLS 1.3 (`rustls`, Ed25519, no resumption) | 1,557 | 2,945 | 20,642 | 307 | 632 / 1,324 / 2,331 |
| QUIC (`quinn`, no resumption) | 3,181 | 6,568 | 43,786 | 208 | 324 / 1,309 / 2,377 |
| QUIC, initial round trip set to 100 ms | | | 43,815 | 208 | 323 / 975 / 1,914 |
| claims signed once; Noise for the update | 390 | 1,031 | 11,462 | 203 | 316 / 1,227 / 2,254 |
| claims signed with the client's nonce; the same | 509 | 1,166 | 12,301 | 204 | 337 / 1,221 / 2,240 |

| transport | an on-path attacker can, besides dropping connections |
|---|---|
| Noise NK | replay a first request, which has no effect, and cannot read the answer |
| TLS, QUIC | recognize the protocol |
| signed once | **replay an honest node's old claim**, so that a lighter fork beats it. An expiry would make safety depend on the phone's clock. |
| signed with a nonce | read each claim, and drop exactly those that name the honest tip |

**Decision: Noise NK.** Signing once breaks the promise. Signing with a nonce is sound and 2.2 times cheaper, and
is the only design here that approaches 2,000 syncs per CPU second. It lost because it exposes the claims, needs
a signing key beside the X25519 identity, and is a protocol of our own where Noise is an analysed one, while
33,000 syncs/s on 80 cores need only 412 per CPU second. It is the next step if prover CPU becomes the limit.

**Which X25519.** Best of 15 batches on a busy family 26 machine, in µs:

| library | public key | exchange |
|---|---|---|
| `curve25519-dalek` (the default) | 16 to 21 | 48 to 63 |
| the same through Edwards form, AVX2 / AVX-512 IFMA | | 56 / 36 |
| `ring` | 49 for both; it cannot import a static key | |
| `graviola` | 8.4 | 29 |
| `aws-lc-rs` | 8.5 | 30 |

`graviola` is limited to x86-64 and AArch64, so AWS-LC won, at about 90 CPU seconds of build time. It is a feature
that only the node enables: the wallet library stays pure Rust, and its 2.7 ms per sync above is within the 5 ms
budget. Gains per connection by themselves: the two exchanges 36 to 66 µs, the ephemeral key 8 to 13, importing
the static key once 8.5, and the cipher about 2.5 (8,000 bytes: 4.4 against 10.3).

**Wrong guesses.** We expected QUIC to win under loss. The tail is the first lost packet's one-second timer, in
every transport: 28% of syncs lose one of 16 SYN and SYN-ACK packets. Repeating the connect removes most of it,
and the surplus connections never reach a handshake. The test kit's emulated links add the full timer, so
scenario figures do not show this gain. Our first QUIC runs (p50 1,646 ms) measured an overflowing UDP receive buffer.

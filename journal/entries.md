# Entries: many machines under one key, and a WebSocket

**Problem.** The manual and the alerts advised a replica against an overload. A wallet must hear every machine of a drawn peer, so the replica got the whole load again.
Browsers and networks that pass only TLS could not reach a node at all. An entry vouches for nothing, so a wallet needs only one of its machines. This entry covers the node's side.

## Machines that share a key

Each machine dials peers as any node does, and has its own relay sockets. Requests between nodes have no counter: a replayed one only gets a claim for an old nonce. So nothing had to be shared. Three things were wrong, all found by reading:

| fault | change |
|---|---|
| A peer kept 16 links and 500 requests a second for a key, so a 17th machine replaced the link of another. | An entry has 8 times both: 128 machines at 20 batches a second need 2,560. A limit for each link was rejected, because a hostile entry would get 64,000 signatures a second ahead of every wallet. |
| SIGTERM closed the sockets at once. | An entry becomes unready, answers no hello by datagram, and stops after 2 s without a wallet's request, or after 20 s. Unreadiness alone is not enough, because the wallet still uses an unready entry's relay. Peers stop at once as before: a wallet waits for a drawn peer, so there a quick restart matters more. |
| No relay asks an entry, so `SuperblockNotRelayed` would have fired on each. | The alert exempts `relay_is_entry`. |

Processes on 3 cores: 12 peers, 3 monitors, 20,000 blocks, 8 s of load, and one run each. The entry machines were release builds with one thread, and each was ready 0.11 to 0.14 s after its start with an empty directory.
The wallets had the first scheduler that follows tickets, and one listed address for each machine. Every sync was verified and attested.

| machines | syncs/s | batches/s of a machine | requests/s at a monitor | relay requests/s at a peer | p99, ms |
|---|---|---|---|---|---|
| 1 | 50 | 19.5 | 23 | 35 | 110 |
| 1 | 400 | 19.9 | 23 | 45 | 216 |
| 4 | 400 | 19.6 to 19.9 | 81 | 78 | 221 |
| 4, SIGTERM for one after 2 s | 400 | | 137 | 59 | 366 |
| 4, SIGKILL | 400 | | 130 | 67 | 357 |
| 4, SIGSTOP | 400 | | 139 | 63 | 376 |
| 40 | 400 | 6.8 to 10.9 | 361 | 32 | 193 |

The terminated machine exited after 4.0 s. A peer's figure includes the monitors' probes.
A monitor's load is one request for each batch, whatever the number of wallets. A peer's is not flat yet: with 40 machines it got few relay requests, because a wallet at an idle entry asks the peers directly.
Two more costs remain on the wallet's side. After a silent machine it turned to the peers' relays, not to another machine. And it waits a timeout for that, which is the 150 ms in the p99.

Not measured: the capacity by the number of entry cores.

## The WebSocket

- **One path.** The connection's code is generic over its stream. The public listener shares the connection table and the scheduler, and `tungstenite` does the framing. It lacks only the kernel's flood filter, which would drop a proxy's connections.
- **The upgrade.** `hyper` answers one request and returns the socket, so no second task escapes the table's eviction. The first version ran that request outside the scheduler, where slow headers from one source had no limit on their share. Now only a trusted proxy's does: its wallets would otherwise count as one source.
- **Jobs.** `tungstenite` reads until it has a message, so empty frames could prolong one job for ever. The stream yields between two reads of 1 KiB.
- **Messages have at most 4 KiB.** With the 64 KiB of a Noise frame, 16,384 unfinished messages would take 1 GiB outside the table's accounting.
- **URLs** are parsed by `http::Uri`. The `url` crate would add Unicode tables to the wallet, for names that a list refuses anyway.

The node's resident memory for each of 3,000 connections:

| state | KiB |
|---|---|
| TCP, idle | 3.5 |
| HTTP, idle, or with 8,000 bytes of headers | 10.8, 14.8 |
| WebSocket, idle, or with two unfinished fragments of 4,000 bytes | 5.4, 21.7 |

So a full table takes about 350 MiB at worst. The CPU cost of a sync by WebSocket was not measured.

## Deployment files

A test runs `deploy/nginx.conf` in nginx, with TLS. A Kubernetes 1.34 API server accepted the manifest with strict validation, and without a warning of the `restricted` policy.
The container file's `cargo install` ran on a copy of only the files that it copies. No image was built and no pod ran, for lack of a container engine.

# Entries: many machines under one key, and a WebSocket

**Problem.** The manual and the alerts advised a replica against an overload. A wallet must hear every machine of a drawn peer, so the replica got the whole load again.
Browsers and networks that pass only TLS could not reach a node at all. An entry vouches for nothing, so a wallet needs only one of its machines.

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
A monitor's load is one request for each batch, whatever the number of wallets. Those wallets still asked the peers directly at an idle entry, and turned to the peers after one silent machine.

## Scaling

A wallet now takes its claims through a listed entry, and tries three of its machines, of different keys where it can, before the peers. The resolver already starts at a random address, so a late answer only adds machines.
`docs/performance.md` has the capacity for 1 to 8 cores: 89% to 106% of linear at 8. One run had 84% at 4, while its host withheld 66 s of CPU time; the run with 2 s of that had 94%.
At each capacity the peers got no packet from a phone. Nothing else had to change.

- **Above the capacity** the load is not flat. An entry's full queue also drops the peers' replies to its relay, so phones ask the peers directly and draw more. One machine at 357 syncs/s, just after an overload, refused 996 of 1,811 within 10 s. That was before the signed load reports.
- **Faults.** With 8 machines at 2,480 syncs/s, about two thirds of their capacity, one was killed and started with an empty disk, and one was paused, for 4 s each. Three runs refused none of 148,594 syncs, with a p99 of 2.4 to 3.0 s.
  With 2 machines at their full capacity, 640 syncs/s, the same faults refused 65% in one run: the phones that turned to the peers collapsed those.
  A development build with the signed load reports and further changes to admission then refused none of 47,868 in three runs, with a p99 of 2.3 to 4.9 s.
- **Hostile entries.** In `scenarios/hostile-entries.toml` all 6 entries and 7 of 24 peers are hostile. All 1,033 syncs verified the honest tip, with a p99 of 2.8 s.
- **A false violation.** The checker merged the event logs of two machines by their key, and saw one node move to a lighter tip. The benchmark now gives each log its own key.

## The wallet's last carrier

| decision | rejected |
|---|---|
| The WebSocket hello has its own timer: 900 ms of silence, or at once if the state remembers it. | A position in the order of candidates. By the hedge schedule, a returning phone would reach it after 4.5 s behind three entry machines. |
| A wallet that remembers it also sends one hello by TCP, which outlives the admission. | Only the usual search, which ends at the admission. A near entry would win each race, and be remembered for ever. |
| A call that lasts greets up to three machines, and keeps a rejected one while it has no other. | The usual rejection after one late reply, which would end the only carrier. |
| Entries take sends and prove payments, but their denials never give `not_found`. Without monitors, a list must have a version that most relayed claims do not exceed. | An entry's word for either. |
| TLS accepts any certificate, and resumes no session. Noise proves the key, and a WebSocket's silence times no peer out. | Bundled roots age with the app, and fail with a wrong clock or an inspecting firewall. Android's verifier needs a Java context. Neither would protect anything that plain TCP does not expose. |
| A connection may read 64 KiB beyond twice its payload. | No limit: endless pings would hold the wallet's thread, unseen by its budget. |

The alternatives were not built. Behind nginx at 100 ms, with nftables dropping or rejecting the rest, and with or without monitors:

| call | ms |
|---|---|
| first sync | 1,647 to 1,681 |
| later sync | 626 to 765 |
| later sync with a pending send, which needs a second connection | 1,364 to 1,377 |
| send | 721 to 747 |
| confirmation | 1,236 to 1,367 |
| first sync through SOCKS5, rejecting or dropping | 3,090 to 5,170, 6,666 |

A proxy's wait is long because a Tor circuit takes seconds, and each needless WebSocket would cost another.

**A wrong guess.** The entry was expected to serve any audit against a fork. But only a fork's claimants can show where it begins, so an unreachable one is like a staller: without the monitors' marks, the sync refuses.
An entry that forwards rounds to a claimant would end that, and was not built.

**Costs.** The stripped library for x86-64 Linux grew from 5.87 to 7.50 MB, or from 2.53 to 3.31 MB with gzip. That includes a few unrelated commits after b96322fa.
`ring` needs a C compiler, so `cross-build` installs clang. Each poll is a new TLS connection.

## The node's WebSocket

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

So a full table took about 350 MiB at worst, until [the listener got a lower limit](bugs/k28-entry-memory-and-authentication.md). The CPU cost of a sync by WebSocket was not measured.

## Deployment files

A test runs `deploy/nginx.conf` in nginx, with TLS. A Kubernetes 1.34 API server accepted the manifest with strict validation, and without a warning of the `restricted` policy.
The container file's `cargo install` ran on a copy of only the files that it copies. No image was built and no pod ran, for lack of a container engine.

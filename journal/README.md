# Journal

Each entry records one decision with its options, measurements and wrong guesses. Its figures are those of its time.
[bugs/](bugs/README.md) has the entries about single bugs.

## Reading order

1. **What a phone verifies.** [header-and-proof-layout](header-and-proof-layout.md), [suffix-length-and-close-race](suffix-length-and-close-race.md),
   and [security-holes](security-holes.md) for the attacks that shaped both.
2. **How it decides.** [trusted-core](trusted-core.md), then [late-claims](late-claims.md) and [dispute-costs](dispute-costs.md).
   [monitors](monitors.md), [monitor-marks](monitor-marks.md) and [one-evidence](one-evidence.md) close what silence and late claims left open.
   [window-rule](window-rule.md) says when silence counts.
3. **How claims travel.** [transport](transport.md), [datagram-claims](datagram-claims.md), [relayed-claims](relayed-claims.md), [relay-capacity](relay-capacity.md),
   [packets](packets.md), [fork-capacity](fork-capacity.md), and [entries](entries.md) for wallets behind firewalls.
4. **Overload.** [admission](admission.md) is the node's design, and [scheduler](scheduler.md) the wallet's. [overload](overload.md) has the admission designs that failed, and [l1-lasting-collapse](bugs/l1-lasting-collapse.md) the retry rules.
   [node-scheduler](node-scheduler.md) divides a node's time. [time-breakdown](time-breakdown.md) measures 2 million phones, and [referrals](referrals.md) spreads them.
5. **The node.** [storage](storage.md), [readiness-by-proof](readiness-by-proof.md), [range-table](range-table.md), [peer-network](peer-network.md),
   [transaction-relay](transaction-relay.md), [fair-pool](fair-pool.md), [backup](backup.md).
6. **The wallet.** [wallet-api](wallet-api.md), [payments](payments.md), [sends](sends.md), [queries-on-the-scheduler](queries-on-the-scheduler.md), [wallet-state](wallet-state.md), [signed-lists](signed-lists.md),
   [names](names.md), [browser](browser.md), [client-size](client-size.md).
7. **How it is checked.** [checks-that-can-fail](checks-that-can-fail.md), [simulator-judge](simulator-judge.md), [mutation-testing](mutation-testing.md),
   [promise-check-0.5](promise-check-0.5.md), [release-check-0.5](release-check-0.5.md).

## All decisions

| entry | subject | superseded by |
|---|---|---|
| [admission](admission.md) | Admission: the entry decides who is served when | |
| [admission-check](admission-check.md) | Checking the promises of admission on real processes | |
| [advisory-tips](advisory-tips.md) | Advisory tips | |
| [answering-nodes](answering-nodes.md) | Checking every node that answers | |
| [backup](backup.md) | Backup and restore as commands | |
| [baseline](baseline.md) | The baseline | |
| [bindings](bindings.md) | Asynchronous calls and packages | |
| [browser](browser.md) | One wallet for operating systems and browsers | |
| [captive-portals](captive-portals.md) | Naming a captive portal | |
| [carriers](carriers.md) | The WebSocket is the last carrier of one search | |
| [catch-up](catch-up.md) | Catching up | [range-table](range-table.md) |
| [chain-length](chain-length.md) | Costs that grew with the chain | |
| [checker-reachability](checker-reachability.md) | Who was reachable | [checks-that-can-fail](checks-that-can-fail.md) |
| [checks-that-can-fail](checks-that-can-fail.md) | Checks that can fail | |
| [ci-time](ci-time.md) | CI in under 15 minutes | |
| [client-size](client-size.md) | The client's size, and its import cycles | |
| [cluster-load](cluster-load.md) | Load across machines: from 15,000 syncs a second to 40,000 | [relay-load](relay-load.md) |
| [data-directory](data-directory.md) | What a node may assume of its lock, its file system and its threads | |
| [datagram-claims](datagram-claims.md) | Claims by datagram | partly: [relayed-claims](relayed-claims.md) |
| [decision-protocol](decision-protocol.md) | The client's decision protocol | [trusted-core](trusted-core.md) |
| [decision-rule](decision-rule.md) | The rule of 0.3, and its scheduler | [trusted-core](trusted-core.md) |
| [devnet-and-verify](devnet-and-verify.md) | The devnet's processes, and what `verify` may claim | |
| [disk-bounds](disk-bounds.md) | Staged forks, a full disk and a lost tip | |
| [dispute-costs](dispute-costs.md) | What a dispute costs | |
| [entries](entries.md) | Entries: many machines under one key, and a WebSocket | |
| [ergo-comparison](ergo-comparison.md) | Comparing with ergo-nipopow | |
| [fair-pool](fair-pool.md) | A fair transaction pool | |
| [figures-0.4](figures-0.4.md) | Figures of 0.4.0 | |
| [figures-0.5](figures-0.5.md) | Figures of 0.5.0, against 0.4.0 and the first version | |
| [figures-before-0.4](figures-before-0.4.md) | Figures from the development of 0.4 | |
| [final-check](final-check.md) | The final check | |
| [final-check-0.4](final-check-0.4.md) | The final check of 0.4.0 | |
| [fork-capacity](fork-capacity.md) | Capacity under a fork | |
| [fuzzing](fuzzing.md) | Fuzzing behind puzzles and checksums | |
| [generator-limits](generator-limits.md) | The load generator's descriptors and CPU time | partly: [wallet-cpu](wallet-cpu.md) |
| [generator-speed](generator-speed.md) | Generating histories quickly | |
| [header-and-proof-layout](header-and-proof-layout.md) | The header and the proof | |
| [history-checker](history-checker.md) | Recording and checking a run | |
| [holds](holds.md) | Under load, a sync asks its entry again instead of the peer | |
| [hostile-nodes](hostile-nodes.md) | Hostile nodes that play well | |
| [hostile-peers-and-machine-faults](hostile-peers-and-machine-faults.md) | Hostile peers and faults of one machine | |
| [key-rotation](key-rotation.md) | Rotating the publisher's key, and edits of a list | |
| [known-faults](known-faults.md) | Faults that similar systems shipped | |
| [large-lists](large-lists.md) | Idle CPU time and sockets with 1,000 listed nodes | |
| [late-claims](late-claims.md) | Lost tips, and the last seconds of a hostile delay | |
| [load-and-scenarios](load-and-scenarios.md) | Load generator and scenario timeline | |
| [million-syncs](million-syncs.md) | A million syncs that finish | |
| [miner-evidence](miner-evidence.md) | When a miner may extend an old tip | |
| [pending-headers](pending-headers.md) | How a miner learns of a chain that its peer still downloads | |
| [monitor-mark-durations](monitor-mark-durations.md) | Which offences earn a long mark | |
| [monitor-marks](monitor-marks.md) | Monitors: probes, marks and complaints | |
| [monitors](monitors.md) | Monitors: the wallet's side | |
| [mutation-testing](mutation-testing.md) | Mutation testing | |
| [names](names.md) | Names: one lookup, and no failure is silence | |
| [node-faults](node-faults.md) | How a node learns that it is wrong about itself | |
| [node-scheduler](node-scheduler.md) | One scheduler for all client work | |
| [one-evidence](one-evidence.md) | One evidence for the whole call | |
| [overload](overload.md) | Overload: a long queue for connections, and admission before a sync starts | [relayed-claims](relayed-claims.md) |
| [overload-benchmark](overload-benchmark.md) | An overload on three cores | |
| [packets](packets.md) | The packets of a sync | |
| [payments](payments.md) | Sends, resends and the search for payments | |
| [peer-network](peer-network.md) | A network of 1,000 nodes | |
| [performance-0.2](performance-0.2.md) | The figures of 0.2.0 | [relay-load](relay-load.md) |
| [pool-journal](pool-journal.md) | Keeping accepted transactions through a crash | |
| [single-events](single-events.md) | Single events at the documented sizing, with a packet limit for each node | |
| [population-model](population-model.md) | Overload on a virtual clock | |
| [promise-check-0.5](promise-check-0.5.md) | Checking the promises of 0.5 on real processes | |
| [prover-speed](prover-speed.md) | Prover CPU per sync | |
| [polls](polls.md) | Where polls and confirmations go | |
| [queries-on-the-scheduler](queries-on-the-scheduler.md) | Sends, searches, polls and lists on the scheduler | |
| [range-table](range-table.md) | One table of requested ranges | |
| [readiness](readiness.md) | When a node vouches for its tip | partly: [readiness-by-proof](readiness-by-proof.md) |
| [readiness-by-proof](readiness-by-proof.md) | Auditing a heavier claim, and the start with an old disk | |
| [referrals](referrals.md) | Referrals, and how full the calendar may be | |
| [relay-capacity](relay-capacity.md) | The capacity of relayed claims | |
| [relay-carrier](relay-carrier.md) | The carrier of relayed claims | |
| [relay-load](relay-load.md) | Relayed claims on separate machines | partly: [relay-capacity](relay-capacity.md) |
| [relayed-claims](relayed-claims.md) | Relayed claims: the phone's side | |
| [release-check-0.4](release-check-0.4.md) | The checks before release 0.4.0 | |
| [release-check-0.5](release-check-0.5.md) | The checks before release 0.5.0 | |
| [remaining-cpu](remaining-cpu.md) | What is left in the client's and the prover's CPU time | |
| [request-timing](request-timing.md) | When to ask for the update, the hedge delay, and the slowest 1% | [relayed-claims](relayed-claims.md) |
| [root-and-the-data-directory](root-and-the-data-directory.md) | What root may do in a directory of the service user | |
| [scheduler](scheduler.md) | One scheduler for a call's requests, and the search for an entry | |
| [second-verifier](second-verifier.md) | A second verifier, written from the protocol page | |
| [security-holes](security-holes.md) | Holes found in the design and in the first implementation | |
| [send-index](send-index.md) | The send index: how a new client notices a lost state | |
| [sends](sends.md) | Sends: who knows that bytes are new, and what undoes a withdrawal | |
| [signed-lists](signed-lists.md) | Signed lists: the network's name, superseded lists and key rotation | |
| [simulator](simulator.md) | The simulator and its oracle | partly: [simulator-judge](simulator-judge.md) |
| [pacing](pacing.md) | Three bounds on what an unanswered call sends, of which none was kept | |
| [silent-syncs](silent-syncs.md) | What a sync sends while only hostile peers answer, or no relay works | |
| [simulator-judge](simulator-judge.md) | A judge without exemptions | |
| [stateless-load](stateless-load.md) | The stateless prover under load | [relay-load](relay-load.md) |
| [stateless-server](stateless-server.md) | The stateless server | partly: [node-scheduler](node-scheduler.md) |
| [status-page](status-page.md) | What the status page and the alerts observe | |
| [storage](storage.md) | Segments and a log, against redb | |
| [storage-faults](storage-faults.md) | Damage under a running node | |
| [suffix-length-and-close-race](suffix-length-and-close-race.md) | The default k and the close-race threshold | |
| [time-breakdown](time-breakdown.md) | Where the time of the main job goes | |
| [transaction-relay](transaction-relay.md) | The relay of transactions: push links, and ids in keepalives | |
| [transport](transport.md) | Transport: Noise NK, with AWS-LC on the node | |
| [trusted-core](trusted-core.md) | A trusted core that judges every timeout | partly: [late-claims](late-claims.md) |
| [wallet-api](wallet-api.md) | The wallet API, its state and its payment proofs | |
| [wallet-cpu](wallet-cpu.md) | The CPU time and memory of a sync, in a wallet and in the load generator | |
| [wallet-daily-work](wallet-daily-work.md) | Sending, many payments and cheap following | partly: [payments](payments.md) |
| [wallet-networks](wallet-networks.md) | The wallet on real networks: dead machines, names, blocked UDP and slow links | partly: [trusted-core](trusted-core.md), [names](names.md) |
| [wallet-state](wallet-state.md) | The wallet's state: no lock, no files in its logic, and stored notices | |
| [window-rule](window-rule.md) | Control requests replace the detectors of local failures | |

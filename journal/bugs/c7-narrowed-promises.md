# C7: narrowed promises and contradictions

Found by a model that compared the documents with the project's goals, and wrote none of the code.

**Symptom.** The documents promised less than the goals in 13 places, and contradicted each other in 12. The ids are those of the README's known issues and this journal.

## Narrowings

| | narrowing | state |
|---|---|---|
| 1 | An honest peer that stalls can be overruled. | Fixed by default (T4). `supporter_count` keeps it as an option. Traffic that never reaches the phone's sockets cannot be measured, so it is part of 2. |
| 2 | An unheard honest peer protects nothing. | Skipping is fixed (T5); overload is T8. The rest is impossible: the phone's inputs equal those with a dead peer (T16). |
| 3 | One replica answers for its key. | Fixed for listed machines (T6). One that the list and the resolver both hide is unheard, as in 2. |
| 4 | An error of 2^-64, and k blocks of slack. | Impossible. To exclude an unmined block with certainty takes every header, not a few hundred. The goal itself allows k blocks. A minority miner replaces the last blocks with some probability for a full node too. |
| 5 | A heavier tip need not be near or valid. | Impossible. A chain with more real work looks like the honest chain beside a lagging peer, and validity needs every block. The cheap puzzle is a requirement. |
| 6 | One honest peer does not ensure an answer. | The goal allows a refusal. Refusing a staller is necessary: it looks like an honest peer that died after its claim. The samples for a close race grow without bound as its ratio nears 1. Refusing when half are silent is a choice that limits 2. |
| 7 | A sync can take 45 s, and a network can collapse. | Known issues: T13, L1, L2 and C7a. |
| 8 | A sync may ask 96 peers, and download 999 headers. | Known issue C7b. With 8 answering peers that agree, it asks 8 and downloads about 330. |
| 9 | The comparison at the fork level does not decide. | Impossible together with "never a lighter fork": that comparison picked 1,817 of 20,061 simulated lighter forks. An audit needs the prover, so `verify` refuses a deep fork. |
| 10 | Durability assumes honoured flushes. | Impossible otherwise: a disk that drops a flushed end looks like a crash before the flush. Whoever can alter a block can alter a local checksum. An unacknowledged commit that survives loses nothing. The late report of a flipped bit is N16. |
| 11 | A node whose peers all lie vouches for an old tip; floods from many addresses win. | The first is impossible, as 2 is. Without fees or identities, a flood from n prefixes looks like n users, and phones behind a NAT like one. Known issue C7c. |
| 12 | Without an honest claim, any recent chain above the floor is accepted. | Impossible, as 2 is. So is telling the publisher from a thief with the same key. The limit of 1,152 confirmations on a forgery's cost across syncs is fixed ([C7d](c7d-cheap-deep-confirmations.md)). |
| 13 | The phone packages have never been run. | Known issue C7e. No phone or Apple machine was available. |

## Contradictions

| | subject | resolution |
|---|---|---|
| 1 | `supporter_count` | The bindings and the CLI have it. |
| 2 | Checker against promise 2 | By default no honest claim is overruled, and the checker has no exemption. Its distance check applies to timely peers, as testing.md now says. |
| 3 | Stored work | The floor is right. If a forged tip's claimed work counted, one bad sync would lock a phone out for ever. testing.md says so. |
| 4 | Round timer | It is 5 s. The simulator's check allows 0.5 s for a reconnect, as simulation.md now says. |
| 5 | `minimum_peers` | security.md names it. It changes neither promise. |
| 6 | Stable tip, confirmations | Both are limited by work, and the bindings' rustdoc says so. |
| 7 | `pending` | It includes a proved block with too little work, in every document. |
| 8 | Cancellation | A dropped future or a `Cancellation` loses nothing. Nor does a cancelled task or Ctrl-C, since [C7f](c7f-discarded-results.md). |
| 9 | `reorg` | It is reported once, so it suffices until a restart; then `check_blocks` does. Both documents say so. |
| 10 | Failed writes | A write of blocks stops the node. Derived files, merges and repairs are retried. |
| 11 | `chain.log` | A running node survives its replacement; damaged contents can prevent a start. operations.md separates them. |
| 12 | Small ones | `not_sent` is only a result of `send`. Only network calls take `timeout_ms`. Request 12 is barred from a batch in both places. `node.toml` names the publisher. |

# How a monitor marks peers

With release 0.4.0, one stalling peer of 24 made a third of the syncs refuse, and seven made 96%. [monitors](monitors.md) has the wallet's side of the remedy.
This entry has the node's side. The rustdoc of `superblock_node::monitor` has the rules.

## The first design, and what a review on paper did to it

| first rule | counterexample | now |
|---|---|---|
| Down if 2/5 of the relays that answer lack the claim | Under overload, 7 hostile relays of 17 that answer mark every honest key. | Over half of the *listed* peers must answer and omit it. |
| Down after 5 s of silence | A peer that answers every 4.9 s is never down. | 3 s of failed probes in total, within 10 minutes |
| Faulty if a claimed tip has not arrived in 5 s | An honest miner that crashes, or a slow download, is faulty for an hour. | That is *down*. Faulty needs three such claims and more, see below. |
| 10 s, doubling | Seven keys that take turns slow 2.6% of the syncs. | 10 s, then 10 minutes, then doubling |
| A quota of complaints for each key | A staller fills it with harmless claims. | No quota. The oldest and the heaviest pending claim stay. |

## Decisions beyond that review

Only the figures of the next section were measured. These options were rejected by argument, or by a failing test where that is stated.

- **Faulty needs a failed audit and no silence.** Three unserved claims alone would make every honest key faulty once the monitor's own download takes 10 s.
  So each of the three must also fail an audit, the peer must have answered every probe meanwhile, and most peers must be passing theirs. The mark is revoked if the tips arrive after all.
  The price: a staller that also drops TCP looks like an overloaded miner, and stays *down*. Forks and stale chains are *down* too, because an honest node that lags signs the same claims.
  Wallets exclude both kinds, so only the duration and the order beyond the cap differ.
- **A failed audit starts at 10 minutes.** With real processes, seven stallers that took turns of 2 s in 14 s made 8.4% of the syncs refuse after 20 s: each first mark of 10 s ended before that key's next turn.
  With this rule none of 1,459 refused. The mark becomes a first one again if the tips arrive. A staller that also drops a probe still gets a second turn.
- **A passed audit excuses no claim.** A peer could serve audits only to monitors.
- **No exemption while blocks arrive.** The review proposed one, but on a chain with a block a second it would shield every staller. There, each false tip is overtaken within the 3 s,
  so a peer also fails once all its direct claims of 3 s were ahead and none was served. The first version of that reset the timer whenever a block arrived between a request and its reply,
  and missed the staller in the test with 2 blocks a second. A peer that mines real blocks, withholds them and shows them only to wallets is still missed on such a chain.
- **A complaint starts at 10 minutes only if no probe confirms it.** Wallets also complain about an honest restart, and that must cost 10 s. The guess that the probes see almost every restart was wrong: see below.
- **A lag of 1 s counts only for a peer that has not had the monitor's tip in the last 3 s.** Otherwise an honest peer that gets each block 2 s late fails one probe for each block, and is down for good.
  A peer that always claims the parent never has the tip.
- **Control requests.** A silence counts only while most peers answer on that carrier, and nothing counts across a pause of the process. A mark that begins while most peers fail is no repeat.
- **Recovered keys yield.** After a second rolling restart all 24 keys have 10-minute marks, of which a wallet would exclude 9 at random, and mostly not the dead one. So beyond two fifths of the list, an attestation names only keys that still fail.
- **Relays are asked in turn.** Every relay for every key each second would be 576 relayed claims for 24 peers, and 90,000 for 300. Each relay's last answer stands for three of its intervals instead, and a long list spends half of each request on the most omitted keys.
- **The monitor dials a claimant after 300 ms, and that evicts nobody.** Eviction protects heavier claims, so eight stallers would have displaced all honest outbound peers.
- **Challenges of other monitors.** A hostile entry can withhold one monitor's attestation, so that monitor could not date the complaint. Each monitor therefore fetches the others' challenges, and accepts those of a majority.
- **Entries get no marks.** A wallet learns marks only from an entry, and leaves one that does not answer.

## What fault tests and a review of the code changed

A model that wrote none of this code ran 24 peers and 3 monitors as processes, with real wallets, and checked the wallets' results against the nodes' logs. It found no wrong tip and no honest key marked faulty.

| case | before | change |
|---|---|---|
| 12 recovered keys have 10-minute marks, and one peer stalls | An attestation named 10 keys, and a wallet excluded 9 of them at random: 10 of 80 new wallets refused. | A wallet follows the order of the majority, and a monitor names failing and blocking keys first. Naming only 9 would not do, because three monitors' choices can give a majority to more. |
| 20 peers pause for 7 s, and return over 8 s | The last ones were marked after most had recovered, which counted as an offence. Their next restart cost 10 minutes. | A failure of most peers lasts 5 s longer, and includes the time in which the monitor did not judge. |
| A hostile peer collects the unready claims of a start | One from just after the last failed probe, or from before the monitor judged, gave a mark of 10 minutes. | A complaint must be 2 s newer than the last offence, and from a time in which the monitor judged. |
| A peer lies only to wallets | No complaint was sent if one compromised monitor attested its tip, or if its unready claim had no list of known tips. A later ready claim replaced the unready one in the complaint. | Only a majority of the monitors excuses a tip, and the unready claim is forwarded. |

A restarted node was unready for only 50 to 220 ms, which the probes can miss, and a hostile peer need not. So a complaint about an unready claim starts at 10 s.
That gives a peer that is unready only to wallets a second turn, which it could already obtain by showing one such claim to a probe.

## Overload

Twelve mining peers and three monitors ran as processes, with 100 to 600 syncs a second for 45 to 100 s. The starved nodes had niceness 19 or 15 on a core with 1 to 4 busy loops.
Each row is one run, before the changes below. No run gave a failed audit or a *faulty* mark.

| starved | marks of 10 s for each monitor | marks of 10 minutes | monitors unready |
|---|---|---|---|
| all peers, 1 loop | 0 | 0 | never |
| all peers, 3 loops, 200 syncs/s | 7 | 0 | never |
| all peers, 3 loops, 600 syncs/s, of which 70% refused | 10 to 15 | 0 | never |
| all peers, 4 loops | 21 or fewer | 0 | one of them, twice |
| peers and monitors, 2 loops | 0 to 4 | 0 | never |
| only the monitors, 2 loops | 0 | 0 | never |
| 4 peers, 4 loops | 4 | 4 | never |

The last row is intended: those peers were silent for seconds again and again, and the others had the capacity. A reading of the rules found three gaps that the runs did not reach. Each has a test on the virtual clock.

- **Peers that fail in turn.** Failed time adds up over 10 minutes, but an overload was recognized only if most peers failed within 2 s. So every key could earn 10 minutes, and wallets would leave out two fifths of an overloaded network.
  Now it suffices that most peers have missed a probe within a minute. A hostile minority cannot cause that alone.
- **A reorg during the audit.** The audit counted although the monitor had a heavier tip by then.
- **An orphaned tip** never arrives, so its *faulty* mark was never revoked. It is now, once the monitor overtakes the tip and the peer follows. Without that second condition, the staller of `monitors-compromised` never became *faulty*, because a block every 2 s overtook its small lead. The *down* mark of 10 minutes stays, because a staller could choose a small lead to shorten it.

## Measurements

Seconds from the first offence of 7 of 24 peers until all 7 are marked for good. The first column is the worst of 8 seeds on a virtual clock with 100 ms round trips
(`cargo test -p superblock-node --lib seven_hostile -- --nocapture`). The second is the worst of 3 monitors among 27 processes on 4 cores, with one or a few such peers and a block each 1.5 s.
That ran on loopback without delay, because the kernel had no `netem`.

| peer | virtual clock | processes |
|---|---|---|
| dead or paused | 5.0 | 5.0 |
| no TCP | 7.5 | |
| staller | 3.6 | 3.8, and faulty at 28 |
| fork or stale chain | 3.2 | 3.3 |
| false known tip, or heavier while unready | 3.2 | |
| always the parent | 4.9 | |
| silent for 2 s of each 4 | 10.0 | |
| silent to all honest relays | 5.9 | |
| the same, one of 300 peers with 90 hostile relays | 9.5 | |

A killed and a paused peer were unmarked at most 10.3 s after they were ready again. The monitors attested 6.0 s after a joint start. No other key was marked in the run.

With 24 peers, a monitor sent and received 146 UDP and 133 TCP packets a second, 68 KB/s and 6% of a core, with its block relay. An idle peer had 137 and 73.
For 300 peers the schedule gives about 1,600 packets a second, which was not measured: 600 for UDP probes, 675 for TCP probes, 220 for relays, and the node's own.

# What a sync sends while only hostile peers answer, or no relay works

## The problem

Three variants of `scripts/measure-overload --quick` stayed collapsed: hostile entries, no relays, and a link that no node sees. We counted the packets by kind and second, and traced single syncs.
Each figure is one run of a debug build on six cores of a busy machine. The *recovery run* has half of the capacity throughout, five times the capacity for 10 s, and a timeout of 30 s.

## What is possible

The tunnel carries about 6,900 packets a second and precedes the nodes, which answer almost nothing above 6,000.

- **Hostile entries, 2,250 calls/s.** Three phones in ten hear "idle" and ask 5.6 honest peers: 3,800 packets a second. The other hellos add 1,600, and the replies would double both.
  So no rule about repeats gives any goodput during the surge. Only claims through a relay on an idle network would, at one more round trip for every sync.
- **The link of 4,500 packets/s, 1,750 calls/s.** The first hellos and their replies take 78% of it. The rest carries 90 syncs a second, a quarter of the capacity.
- **Recovery.** The surge leaves a queue as long as the timeout, which shrinks by half a second each second. So 95% verify within 10 s only about 35 s after its end.
- **A collapse ends by itself** at half of the capacity only if a failing call causes under about 26 packets.

## Hostile entries

A sync without a quorum repeated its requests for claims, and added a connection. With three datagrams that is a full attempt, which takes no tokens and needs control requests.
The hostile peers answered those, and each answer gave two tokens for further attempts.

| rule without a quorum | packets of a failing call | recovery | why it was not kept |
|---|---|---|---|
| none | 160; 115 with the generator's fix below | none | |
| Every transmission takes a token, only a machine's first answer adds one, and time adds them at doubling intervals | about 14 (1) | 35 s | 21 tests failed: outages, filtering links, peers without UDP |
| The same only for returning phones | | none | New phones, a tenth, sustained the collapse. 7 of the simulator's tests failed. |
| Those, with free first transmissions | about 50 | none | |
| At most 8 packets to silent machines, and 12 to 24 more until the deadline | 30 to 95 | none | 6 to 10 needless refusals in 2,560 random syncs, instead of 2. Dead peers used up the limit before a widened draw was asked. |
| The third datagram of a request closes its connection, and no later one adds any | 29 | none | Two tests failed: peers that answer only on a connection no longer completed the quorum. |

(1) In a surge of three times the capacity, without the steady load.

**None was kept, so this collapse remains.** A phone that hears an idle minority cannot tell an overload from peers without UDP, or from a list of which half is dead.

The last rule is the best start. It applied while a datagram had been answered, the sync had had no quorum, and no machine was busy or answered only over Noise. It lowered the lasting collapse from 26,000 packets a second to 6,600,
which is still the tunnel's limit. Of its 29 packets, 17 were requests for claims. It needs another way to the peers without UDP, such as one hello over Noise to each silent peer, and tokens at doubling intervals.

The checker reported one `no_lighter_tip` in each of two of these collapsed runs: a sync adopted a tip that was 1 or 3 blocks lower than an honest node's answer. Both builds had an experimental rule. The cause is not known.

## No relays

A busy entry omitted every claim, so each sync waited for three or more entries in turn, and most refused with `overloaded`. The nodes stayed busy.
A hostile entry can cause direct requests by saying "idle", so nothing is lost if a busy one can too. A sync now asks the peers once a busy source has answered with at most one claim and marked none as pending.

| recovery run at 200 calls/s | before | after |
|---|---|---|
| recovery | none within 45 s, in two runs | 35 s, in two runs |
| the surge's phones that verify | 2% | 5 to 6% |

Those runs also counted a failed relay request as such an answer. That made a sync use up its tokens during an outage.

The surge itself still silences the nodes, and the connects of silent phones then take a third of the tunnel.
Without any added connection, 33% of the surge's phones verified instead of 6%, and the recovery took 30 s. But a network that newly blocks UDP needs the first one after 4.5 s.
One SYN for each connect instead of two gained nothing (8%), because more of them then completed.

## The generator overstated TCP

With `--source-network`, the load's sockets lacked the wallet's options. A closed connection then repeated its FIN and its data, where a wallet sends one reset.
The tunnel makes that worse: the kernel repeats a packet that a local queue has dropped without backing off. Earlier figures of collapses include both effects.

## The shared link

It is unchanged: 2% of the surge's phones verify, and 59% of the others 45 s later. In the first 10 s the nodes sent 2,000 hello replies and about 100 wait replies a second, while two thirds of all packets were lost.
A hedged hello goes to another machine, so no node learns of that loss.

## A fork without monitors

13 honest peers with one miner, 100 ms apart, and 7 on the fork. Each honest one receives at most 100 packets a second from wallets, and 80 syncs arrive in a second.
0.4.0, 0.5.0 and ff09abd6 all verified every sync, with a p99 of 0.42, 0.72 and 0.73 s, and the miner got no more packets than the others.
So this model does not reproduce the failure on [separate machines](time-breakdown.md). Its limit does not delay the miner's blocks.

**Tests.** `tests/decision/silent_machines.rs` of the client, whose first test is an expected failure, and `a_connection_from_a_chosen_address_ends_with_a_reset`.

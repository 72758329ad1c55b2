# Sending, many payments and cheap following

## Problem

In 0.2.0 a wallet could not send. Each `confirm` ran a sync and asked 8 peers, so 20 payments took 6.4 s and 200 took 63 s and
3.8 MB. A follower ran a whole sync every 5 s, about 50 KB a minute, also when offline.

Unless stated otherwise, figures are from `measure_wallet` at 4 million blocks on 100 ms links, built with `opt-level` 2, on a
machine with a load average above 100. Options without figures were not built. The changes were not measured one by one.

## Many payments

| option | result |
|---|---|
| one inclusion proof per id, in a batch | 1,243 bytes for a deep payment, and its path ends at the block k deep, which shows at most about 2k confirmations. The opening of its anchor would double that. |
| a new request that returns locations and one opening | One round trip less. The node would have to choose the anchors, and a lagging node's proof has other headers than the wallet's, so a second step remains necessary for it. |
| locate, then open (chosen) | `Inclusion` with `stable_height` 0 already returns a height and a payload path. `Opening` shares history nodes and interlinks among 32 blocks. No new message, and `check_blocks` is the second step alone. 1,140 bytes a payment for 200. |

All peers are connected at once, but asked in waves of 1, 2, 4 and so on. A wave starts when the last is done or a second late,
so seven silent peers cost 3 s. The first proof ends the search for a payment. Only `confirm` still waits for all peers, to find
the earlier block of a repeated transaction; the other error is a count that is too low. A location without its opening
used to give a count of about 2k, and is now `unknown`.

| | honest nodes | 7 of 20 on a superblock fork | kernel TCP through a TUN device, 8 nodes, 3 runs |
|---|---|---|---|
| 20 in the last 20 blocks, new phone | 0.52 s, 23 KB | 0.73 s, 67 KB | 0.53 to 0.55 s, 26 KB of IP |
| 20 in the last 240 blocks, new phone | 0.62 s, 28 KB | 0.83 s, 72 KB | 0.63 to 0.66 s, 32 KB |
| 200, new phone | 0.64 s, 240 KB | 0.86 s, 283 KB | 1.54 to 1.58 s, 256 KB |
| 200, current state | 0.54 s, 228 KB | 0.76 s, 228 KB | 1.44 to 1.46 s, 244 KB |

The emulated link has no TCP window. With one, the 24 KiB receive buffer, which bounds a hostile flood, costs 200 payments nine
more round trips. Splitting the ids among peers would share fewer nodes. Splitting the openings by height, or a larger buffer
for these connections, remains to be tried.

## Sending

A transaction follows `OfferTransaction` as its own message, so the limit of 2,048 bytes stays for every other request, and a
replayed handshake cannot carry one. The call waits for all 8 peers: ending at a majority would let fast hostile peers cut off a slow
honest one. Wallets share the pool's room with peers, not with the operator's HTTP API.

## Following

| option | result |
|---|---|
| a subscription | State on the node, and a silent peer holds the wallet on an old tip. |
| a sync without stripes at each interval | By calculation about 40 KB a minute. |
| one peer's claim per interval, and a sync on more work or each minute (chosen) | 8.8 KB of IP a minute on an idle chain; 12 KB of payload with 12 blocks in 10 minutes. |

A poll is not authenticated and gives no tip. A peer whose poll starts a needless sync is not polled for 10 minutes. Offline,
the polls continue, so recovery takes one interval while the syncs back off: 2.1 KB a minute over 10 minutes, and 10.3 KB of IP
in the second minute of an outage.

Pending payments are asked of 3 random peers per sync, because 8 would take about 9 KB. With 7 hostile peers of 20, about 3% of
confirmations are then one sync late. Twenty pending payments cost 18.9 KB a minute in all, or 15.7 KB per block, which misses the
target of 15 KB. The payments' own share is 5.7 KB per block. With a block every 5 s the whole is 6.0 KB per block.

A confirmed payment keeps its anchor, and its count is recomputed only while that anchor is a header of the new proof.
Otherwise the block is opened again. An ancestry proof would not do: it rests on the history of the block k deep, which says
nothing about the proof headers between the payment and that block.

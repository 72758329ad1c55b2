# K28: the public listener's memory, and five doubts about authentication

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

## Memory

**Symptom.** A connection of the public listener takes up to 22 KiB, so 16,384 of them could exceed the stated 300 MB.

**Fix.** That listener has at most 6,144 connections. One more evicts the least recently active of the source that has most. Counting the bytes would not do: the libraries' buffers keep their capacity, and do not report it.

Peak private memory of an idle node while one address opens 16,384 connections, in one run each:

| each connection sends | before | with a limit of 8,192 |
|---|---|---|
| two unfinished WebSocket fragments | 225 MB | 128 MB |
| 4,000 bytes of unfinished headers | 247 MB | 228 MB |
| 8,000 bytes | 249 MB | 82 MB |
| 70,000 bytes | refused | 57 MB |

The last column includes [the higher limit on headers](w77-cookies-block-entry.md). Its 228 MB left too little for the pool and the caches, hence 6,144, with which the highest of the four is 175 MB.

**Test.** `public_connections_beyond_their_limit_evict_only_public_ones_of_the_largest_source`. **Cost.** An entry's machine holds 6,144 WebSockets at once instead of 16,384.

## What an attacker gains from the rest

This is from reading the code; nothing was changed. None of these protects a tip: a wallet verifies each claim's signature, nonce and proof itself. They decide only who is served first under load.

| point | gain |
|---|---|
| Nodes accept the relay MAC of 0.4.0, whose key comes from the Noise keys. | A forgery still needs the private key of one of the two nodes. The shared secret is hashed with its own domain, and only 128-bit SipHash values leave the node. Refusing it would cost nodes of 0.4.0 their priority. |
| The new MAC's key comes from an exchange of the signing keys. | No attack is known. The other key is from the signed list, the result is hashed, and the MAC's key never signs. A separate key needs a new list format. |
| A ticket has 32 bits of MAC. | One guess in 4 billion is valid, for one IP address and at most 5 minutes. Sending them takes an hour at a million packets a second, and each wrong guess is an ordinary request of a flooding source. |
| A request between nodes can be replayed. | It needs a captured request. The reply is a claim for an old nonce, and goes to the registered address; a new address needs its own cookie, which the MAC covers. The replays use that sender's request rate, and can replace its load report with an invalid one, which wallets discard. An attacker on the path can drop the same packets. |
| The public listener has no kernel flood filter. | This one is real, for availability: each flooding connection costs an accept before the scheduler can refuse it, so enough of them delay an entry that is exposed without a proxy. The table and the scheduler still share by source. The filter would drop a proxy's connections, since all its wallets have one address; it needs an exemption for `trusted_proxies` and its own measurements. |

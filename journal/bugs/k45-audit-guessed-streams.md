# K45: the second checker guessed what a stream carried

Found by a model that read the journal and wrote none of the product. Two long runs of `audit/` had failed, and the checker was blamed but not changed.

**Symptom.** One violation of `eight_peers_are_asked`, and three of `silent_peer_had_its_window`.

**Cause.** The proxies could not read Noise. The checker recognized a relay request by its size, and then took the relayed claims from the wallet's own report. It took every connect for a request of a claim, also a hello.

**Fix.** The proxies decrypt each stream with the test node's key. Relay requests, claims and hellos on a stream are recorded like datagrams, and the guesses are deleted.

**Result.** With 0.5.0, 16 peers of which 2 were paused, and UDP blocked for most links, the old checker reported `eight_peers_are_asked` for 2 of 97 syncs. The new one reported it for none of 96, of which 67 relayed on a stream.
The other violation did not recur with either checker in about 155 syncs each, so only the code and the test support its explanation.
A run of 70 s with 16 peers, 4 hostile ones, 3 monitors and node faults had no violation of either check.

The 21 lighter forks and 3 lighter honest tips of the failed runs won against peers that the old checker called unheard. It ignored hello replies, so some may have been [T69](t69-partition-hides-heavier-chain.md). Those records are lost.

**Tests.** `test_stream_relays.py`, and `test_stream_concerns_a_peer_only_from_a_request_for_its_claim`.

**Cost.** The recorder needs the nodes' key files, and forwards only whole frames.

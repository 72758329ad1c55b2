# N71: a download that its peers could never finish stopped a miner for ever

Found by a model that tested the fix of [N50](n50-unready-miner-overtakes.md) and wrote none of it.

**Symptom.** A heavier fork with one damaged block reached the miner's peers, but not the miner. It mined nothing in 480 s.

**Cause.** The peers' reports ended its readiness. After 300 s they reported no work, but stayed behind, so none supported its tip. Only a miner that had the proof itself could mine while unready.

**Fix.** A ready miner that such reports have stopped may mine once they end, after the usual wait for a peer that now claims more work. It stays unready.

**Test.** `miner_continues_once_the_download_of_its_peers_has_stalled_but_awaits_a_finished_one`.

A miner that restarted meanwhile still needed a supporter. It now [validates its peers' headers](../pending-headers.md), and so has the proof itself.
Test: `starting_miner_mines_once_the_download_of_its_peers_has_stalled`.

**Still open.** Peers that have only an audit, and never get the headers, cannot prove the chain. Expected failure: `starting_miner_mines_once_a_download_without_headers_has_stalled`.

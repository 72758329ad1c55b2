# N72: a stopped miner resumed before the proof of a finished download

Found by a model that read the code and wrote none of it.

**Symptom.** In a unit test, a miner that a peer's report had stopped mined in the same second in which that peer claimed the downloaded chain.

**Cause.** The peer had claimed a part of the chain during its download, which had used up its one wait of 8 s.

**Fix.** The waits start again while such a report stops the miner. That gives a hostile peer nothing, because the report alone stops it for as long.

**Test.** `claim_after_the_download_of_a_peer_gets_its_whole_wait`.

# L19: a crash or a drain of one peer overloaded the peers behind entries

Found by a model that wrote the `events` benchmark and none of the holds.

**Symptom.** With monitors and entries, a power loss of 10 s raised the other peers from 1,000 packets a second to 70,000, and 7,628 syncs refused. After a drain and a restart, that peer stayed overloaded for 13 s.

**Cause.** When the holds ended, all held syncs sent their control requests to the other peers, at first over TCP. Their attempts could not be held again when the peer returned, and then they refused before it was ready.

**Fix.** [Controls go by datagram, and the entry is asked again](../holds.md#crashes-and-drains-behind-entries), a hold resumes, and a drain starts none.

**Tests.** `control_requests_go_to_the_peers_and_need_no_connect`, `a_full_attempt_asks_the_entry_again_for_the_claim`, `a_peer_that_returns_during_its_full_attempt_is_held_again`,
`a_hold_does_not_shorten_the_wait_for_a_starting_peer`, `an_unready_claim_is_pending_after_a_silence`, `the_claim_of_a_dead_peer_is_pending_for_less_time_if_the_list_has_monitors`.

**Cost.** A hostile entry or peer can cause a second hold of 10 s.

**Open.** The returned peer itself often stays overloaded: L32. The other peers still get the control requests, because [the entry's answers cannot replace them](t84-entry-answers-closed-windows.md).

# W15: a send gave up where a sync worked

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A send failed after a lookup of 5 s, with a retired stored list, and with 16 KiB and 4 silent peers. A resend of 16 KiB held a sync for 45 s.
Cases: `send_gives_up_on_slow_resolver`, `send_with_retired_list`, `large_send_never_asks_further_peers`, `large_resend_delays_sync`.

**Cause.** The diagnosis of a missing network counted lookups as silence. Only a sync fetched lists. The upload's allowance, 79 s for 16 KiB, also
applied to the handshake, and never shrank.

**Fix.** Up to 6 s of lookups do not count. A send without a majority asks the network file's peers for a newer list, and offers to that. Only an upload has
the allowance, and once half of a group have answered, the others get 6 s plus twice the longest of those times. If more than half of a group complete
the handshake and then stall, a large send still waits for its timeout; it stays stored.

A withdrawal also ends a running offer now, in any process: no further peer gets the transaction.

**Failed attempt.** The first version subtracted two link times and panicked, because that clock can step back. The tests on real sockets showed it.

**Tests.** `send_waits_for_a_slow_lookup`, `send_fetches_a_newer_list_from_the_shipped_peers_if_the_stored_ones_are_gone`, `large_send_asks_further_peers_if_half_are_silent`,
`large_resend_with_a_silent_peer_does_not_use_up_the_timeout_of_a_sync`, `large_send_awaits_slow_uploads_although_three_peers_accept_at_once`, `withdrawal_ends_a_running_offer`.

**Cost.** An offline send takes up to 6 s longer with a hung resolver, and makes a second attempt if the network file has peers that the stored list lacks.

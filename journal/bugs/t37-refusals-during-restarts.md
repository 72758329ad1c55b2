# T37: restarting nodes caused refusals

Found by `scripts/measure-faulty-peers`. It is a regression of the last fix of [T7](t7-catching-up-peer.md).

**Symptom.** While one honest node crashed and restarted each second, 0.8% to 1.5% of the syncs refused with `silent_higher_claim` after about 39 s. At e609d83 none did.

**Cause.** The sync heard a node in its first 50 ms, when that names the unheard tip, and was congested. A congested sync builds a plan only when a timer is due.
The refresh of a claim had no timer, so the node was never asked again.

**Fix.** The wait for a known tip sets one. In a congested sync the interval is 2 s plus a third of the time of the last request.

**Test.** `a_congested_sync_asks_a_starting_peer_again`.

**Result.** 0 of 1,502 syncs refuse. The p99 is 2.8 s; it was 1.5 s before syncs waited for a starting node.

**Cost.** Such a sync repeats its requests for claims up to four times. If the node stays unready, it refuses after about 20 s.

## The delay after a restart

**Symptom.** `scenarios/restarts.toml` had a p99 of 5.3 and 5.5 s beside crashed nodes, against a target of 5 s.

**Cause.** Those nodes restart within the window of a running sync. Their first answer names the unheard tip, and the sync asked again only after 2 s.

**Fix.** Without congestion, the interval starts at 250 ms and doubles up to 2 s.

**Test.** `a_peer_that_restarts_late_in_its_window_costs_no_whole_refresh_interval`, which took 6.0 s.

**Result.** In four runs each with 20,000 blocks and half the load, that p99 fell from 4.2 to 5.4 s to 3.8 to 4.6 s. That of the rolling restart fell from about 5.5 s to at most 1.6 s. The full size was not measured.

**Cost.** Up to three more requests to each machine of such a peer.

# T74: harmless claims use up a wallet's complaints

Found by a model that tested the monitors and wrote none of them.

**Symptom.** A peer gave each wallet four siblings of the honest tip, and then a heavier claim that it did not serve. The monitors received only the siblings, so syncs refused for as long as it liked.

**Cause.** A sync forwarded its first four slow claims, in the order of their arrival. Accomplices could supply those too.
Also, a claim was forwarded only once, so one that was later repeated with known tips never reached a monitor in that form.

**Fix.** Claims that the planner names as the reason for a refusal have their own limit: four in each period, and the periods double. Peers take turns within it.
Of one peer, the sync forwards the claim with blocking known tips, and otherwise the heaviest. That is always an offence if any is, because a near claim settles all lighter ones of its peer.

**Cost.** A blocked sync can send more than four complaints to each monitor: seven for seven stallers. In return, one sync gets all seven marked.

**Tests.** `harmless_claims_do_not_displace_the_complaint_about_a_blocking_one`, and `peers_that_stall_only_phones_are_marked_after_complaints`, which now requires all seven marks from one sync.

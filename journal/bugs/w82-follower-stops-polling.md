# W82: a follower noticed the end of an outage minutes late

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A follower polled nobody for 10 minutes after one refusal, polled peers that a browser cannot reach, and polled nobody after a sync whose winner was unready.

**Cause.** The machines for its polls were a list that each rule could empty. After a refusal with answers, nothing but a delay of up to a minute started the next sync. And an unanswered sync repeats its requests ever more rarely.

**Fix.**

- A poll [always has a machine](../polls.md). A false poll only moves it to the end, and a refusal blames only a drawn peer that has failed in it.
- After a refusal by idle nodes, the next sync follows within 5 s or the interval, unless refusals take over 4 KB a second. Its `retry_after` is 1 to 4 s instead of 1 to 16.
- Polls continue during a sync until that has an answer. If a poll is answered first, a new sync starts with its claim.

**Tests.** `follower_reports_a_new_tip_within_10_s_of_the_end_of_an_outage` has 172 outages of 1 to 295 s, in virtual time with the default interval. Without the fix, 59 took longer: up to 19 s after silence, and 55 s after unready peers.
Also `only_entry_is_still_polled_after_a_refusal_or_a_false_poll`.

**Cost.** During lasting refusals a follower syncs every 5 s instead of every minute. Busy nodes still double that time.

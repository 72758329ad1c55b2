# O47: the example wallet showed stale results

Found by a model that tested the tools and wrote none of them.

**Symptom.** After all entries had stopped, the page showed "Verified" for 40 s, and then blamed the peers. A stable payment's count was frozen, a slow send erased the next input, and the table was unreadable on a phone.

**Cause.** The page showed only finished syncs, and ignored `networkFailure` and `isStable`.

**Fix.** A sync without an answer for 1 s replaces "Verified". A refusal names its `networkFailure`, and a stable count says "or more". The form is reset only if it is unchanged, and a narrow table has two lines for each row.

**Test.** `the example keeps later input, fits a phone, and shows neither a frozen count nor a stale status`.

**The follower.** That sync started after three missed polls, and its refusal took another 19 s. A follower that reaches only WebSockets now [reports their silence](../carriers.md) 4.5 s after the start of a poll.
Test: `follower_reports_the_loss_of_all_entries_and_their_return_within_10_s`.

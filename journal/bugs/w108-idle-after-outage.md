# W108: a sync sends nothing after an outage that follows its first reply

Found by a model that tested the wallet and wrote none of it. It is open.

**Symptom.** A phone got the entry's reply to its hello, and was then offline for 16 s. 6 of 40 syncs sent their last packet at 11 s, and refused at their timeout of 35 s.

**Probable cause.** While only hellos are answered, the call's bucket doubles the interval of its tokens: they arrive at 3, 9, 21 and 45 s. The draw spends more than those during the outage.

**Why it is open.** That backoff keeps such calls from sustaining an overload, so a change needs the measurements of a collapse. The result is a refusal, and the next call works.

**Test.** The expected failure `a_sync_resumes_after_an_outage_that_follows_its_first_hello`.

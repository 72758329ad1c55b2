# O54: a ring whose writes all failed counted as working

Found by a model that reviewed the code and wrote none of it.

**Symptom.** Found by reading. Kernels before about 5.14 refuse control messages in `io_uring`, so each reply would be tried twice, without a warning.

**Cause.** Only a failed submission counted as the ring's failure.

**Fix.** Until a thread has sent one reply through its ring, a batch of refused writes is a failure too. Later ones are not, because a forged source address can cause them.

**Test.** `refused_writes_are_a_failure_only_until_the_ring_has_sent_a_reply`, with port 0 in place of such a kernel. None was available.

**Cost.** If a thread's first reply is refused for another reason, it logs the failure and sends without the ring for 1 s.

# T50: live peers were never asked on a connection

Found by the simulator, as the largest cause of its [needless refusals](t13-needless-refusals.md).

**Symptom.** A sync refused with `too_few_peers` at its deadline, although over half of its peers would have answered.

**Cause.** Without a quorum no machine gets a full attempt, because the silence may be an overload. One datagram follows each backoff.
If some peers are dead, and the link or the others filter datagrams, the quorum never forms.

**Fix.** From 20 s on, each silent machine gets one connect of 950 ms, or three if it is reachable, 250 ms apart.
That needs an answer by datagram and no overload mark, and each machine that has answered allows four connects.

**Cost.** In an overload of nodes that send no marks, a phone makes those connects too. That was not measured on real processes.

**Test.** `peers_that_answer_only_on_a_connection_complete_the_quorum`.

**Limit.** A connect that takes over 950 ms is abandoned: `distant_peers_that_answer_only_on_a_connection_complete_the_quorum` is an expected failure.

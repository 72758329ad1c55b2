# T42: a datagram that found the send buffer full counted as sent

Found by a model that read the code while it fixed T41. No case shows it on real processes.

**Cause.** `UdpSockets` reported `EWOULDBLOCK` as success, so a datagram that never left was part of a full attempt.

**Fix.** It is a local failure, like `ENOBUFS`.

**Test.** `a_full_send_buffer_is_a_local_failure`.

**Cost.** A sync whose send buffer stays full refuses.

# T89: a phone whose UDP failed took a heavier marked peer for late

Found by a model that tested partitions on real processes and wrote none of the code.

**Symptom.** On a link that drops datagrams over 1,000 bytes, 32 of 37 syncs verified the lighter side after that peer's claim. If UDP stopped during the sync, 25 of 31 did. TCP worked throughout.

**Cause.** A round to an undrawn machine that had answered a datagram stayed on UDP. The link check took a small datagram, or an answer over TCP, as proof of the link.

**Fix.** Such a round also gets a connection after 150 ms without progress, or 1.2 s under load. Its datagrams continue, so a lost segment does not make it late. A completed connect adds 200 ms.
Once any request has needed a connection, each advisory request gets one at once.

**Test.** `a_failure_of_the_clients_udp_does_not_hide_the_heavier_side`.

**Cost.** A staller that accepts the connection gets up to 200 ms more.

**Open.** Under load no link check runs, because a hello takes a position in the entry's queue. If UDP stops between the sync's last answer and a *down* peer's claim, that peer is never heard. An expected failure shows it.

# T25: the memory of blocked UDP decided who was heard

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After one sync on a network that blocks UDP, the next adopted a lighter fork, 12 of 12. Its honest peer answered datagrams, and its TCP was dropped.

**Cause.** That memory made the whole sync use only Noise, so a window closed without a datagram.

**Fix.** Such a sync still starts over Noise. A machine that is silent there for half a window turns UDP on, and then gets a whole window with datagrams.

**Rejected.** Keeping UDP on and only sending over Noise first. The retry policy then opened 5 connections in place of 1.

**Test.** `a_peer_without_tcp_is_heard_after_a_network_that_blocked_udp`.

**Cost.** On such a network, a dead peer costs one and a half windows.

# T31: an interrupted poll dropped the claim in its socket

A model that tested the wallet and wrote none of it suspected this by reading. A test with mock peers shows it, and no case with real processes does.

**Symptom.** The honest peer answered a follower's poll just before a suspension or a network change, and then went silent. The next sync adopted the fork.

**Cause.** Only a sync read its sockets after such an interruption ([T20](t20-queued-claims.md)). A poll or a query closed them unread.

**Fix.** Both read them first, and a poll passes that claim to its sync.

**Test.** `polled_claim_that_waits_in_a_socket_stands_after_an_interruption`.

**Cost.** Two passes over the sockets.

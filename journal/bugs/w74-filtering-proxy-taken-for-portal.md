# W74: a filtering proxy was taken for a captive portal

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A proxy answered each connection to a peer with 403, and passed the entry's port. Each call ended after 0.5 s with `captive_portal`.

**Cause.** Twelve foreign replies confirmed a portal before the first hello by WebSocket was due.

**Fix.** With a WebSocket entry in the list, that diagnosis waits for 5 s, as the others do.

**Test.** `filtering_proxy_is_no_captive_portal_while_an_entry_answers`.

# W85: after one call behind a firewall, sends went to one entry

Found by a model that tested the wallet and wrote none of it.

**Symptom.** One call had reached only the WebSocket entry. On an open network, where the entry was nearer than the peers, every later send was accepted by that entry alone.

**Cause.** The remembered preference greeted the entry at once, and its answer ended the search before a peer's could arrive. The send then stored the preference again.

**Fix.** With that preference, a send gives the peers' hellos 500 ms. Any direct answer makes it use the peers, and ends the preference.

**Test.** `send_returns_to_the_peers_although_the_remembered_entry_is_nearer`.

**Cost.** A send behind the firewall takes up to 500 ms longer. Browsers are not affected.

# T104, W140: an outage during a sync (open)

Found by a model that tested the wallet and wrote none of it. Both are older than the fixes that it tested.

**T104.** A heavier marked peer is 280 ms away and has given the phone a ticket, while the other nodes are idle. The phone loses its link for 2.5 to 4 s during the audit. 8 of 142 syncs verified the lighter side.
By reading, a sync checks its link only while it sees no load, and the ticket is one, so the outage uses up the round's 5 s.

**W140.** Without monitors, with a WebSocket entry and a new list, the first 6 s of a call of 20 s are an outage. All peers then answer, and the sync sends nothing more: 27 of 43 refused with `deadline`.
It needs the entry, and no monitors. The cause was not found.

**Test.** The expected failure `an_outage_after_a_ticket_does_not_hide_a_heavier_down_peer` shows T104. W140 has none yet.

# W31: a corruption dropped a cancelled send from an open client

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The send was pending, but `list_sends` lacked it after `state_recovery`. Case: `cancelled_send_dropped_at_recovery`.

**Cause.** A cancelled send stayed discardable. A client drops those from its copy of a lost file, because another process may have reported them as `not_sent`.

**Fix.** A write that stores any status but `unknown` ends that. A send also stays if the corrupt bytes show that the copy is current. An `unknown` one of a possibly outdated copy is still dropped, and `state_recovery` asks for its repeat.

**Tests.** `open_client_keeps_a_cancelled_send_of_a_corrupt_state_if_no_call_can_have_discarded_it`.

**Cost.** None known.

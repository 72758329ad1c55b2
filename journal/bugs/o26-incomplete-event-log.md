# O26: a full disk left gaps in the event log

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** The node served up to 13 tips that its event log lacked, and the next `started` event was not valid JSON. Case: `event_log_torn_by_full_disk`.

**Cause.** The node polled for a failed write every 250 ms, and appended to the incomplete line at its next start.

**Fix.** A failed write stops all publications at once. A start ends an incomplete line first.

**Tests.** `incomplete_event_hides_no_served_tip_and_no_later_event`. `node_stops_if_it_cannot_write_its_event_log` uses a file size limit instead of a shared device.

**Cost.** None measured.

# W60: a WebSocket wallet could not complain

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A peer that stalled only for wallets behind a firewall was never marked.

**Cause.** Complaints went only to the monitors' own addresses.

**Fix.** Such a sync sends them to its entries. A listed entry forwards 40 a second to the monitors, which verify them. An entry can drop them, and a hostile wallet can use up that rate.

**Test.** `entry_gets_the_complaint_about_a_staller` and `entry_forwards_a_complaint_to_the_monitors`.

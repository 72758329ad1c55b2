# T85: a relayed claim made a distant *down* peer late

Found by a model that tested partitions on real processes and wrote none of the code.

**Symptom.** With the only heavier peer 320 ms away and the entry 40 ms, 5 of 5 syncs verified the lighter side. Without the relay, none did.

**Cause.** A direct claim request gives the round trip and the cookie. After a relayed claim, the first round had to fetch the cookie too, within 250 ms and the lowest round trip of all machines.

**Fix.** The machine gets the time of a claim for its first direct answer. That gives its round trip, and starts the round's timeout.

**Test.** `a_relayed_claim_shortens_no_deadline_of_a_distant_down_peer`.

**Cost.** A staller with a relayed claim gets as much time as one that is asked directly.

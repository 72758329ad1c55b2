# L17: a retry lost its ticket if the entry's name had several machines

Found by a model that tested the network under load and wrote none of it.

**Symptom.** After `overloaded`, most retries sent their ticket to another machine, or none at all, and queued again.

**Cause.** A ticket is stored by key and replica. Each call resolves the name again and shuffles its addresses, and knows only replica 0 until then.

**Fix.** The client remembers the order of a name's last lookup while it has a cookie of that key. A new call makes the ticket's machine replica 0.
A lookup uses at most 8 addresses, so that machine replaces one of an entry's if it is missing. A peer's addresses are only reordered, because each must get its window.

**Rejected.** One fixed order for each client would send all its calls to one machine first, also a dead one.

**Test.** `retry_returns_its_ticket_to_the_same_machine_of_an_entry_name`.

**Limit.** A key that is listed by a name and by further addresses is not renumbered.

**What remains.** The ticket's machine replaces the last address of a lookup that lacks it, also if that is the only one. In a test, 0 of 10 retries then asked the live machine. A replacement only in a full lookup is untried.

# W109: a heard entry was late during its lookup after a restart

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A heavier entry machine answered a hello, and a new list restarted the sync. If the next DNS answer was lost, all 27 syncs verified the lighter side.

**Cause.** A restart inherits the tip by key, and resolves the name again. The machine's deadline ran during that lookup, and allowed 1.2 s. A resolver repeats a query after 5 s.

**Fix.** If a lookup or a local failure delays the claim of a machine that has stated a tip, that claim gets 5 s more. Waiting without a limit would give a veto to whoever serves that name.

**Cost and limit.** An entry with a disputed tip and a slow or failing lookup delays a restarted sync by about 6 s. After two lost answers in a row, it is still late ([T100](t100-heard-machines-are-forgotten.md)).

**Test.** `slow_lookup_after_a_restart_hides_no_heavier_entry`.

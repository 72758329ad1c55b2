# W103: one list with a wrong WebSocket entry locked browsers out

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After a list with a wrong or missing WebSocket address, no call succeeded again, although the network file's entry had a corrected list.

**Cause.** A failed call asked only the network file's peers for a list.

**Fix.** It asks that file's WebSocket entries too. With the default timeout, that sync can take 38 s.

**Test.** `shipped_entry_replaces_a_list_whose_entry_is_wrong_or_missing`.

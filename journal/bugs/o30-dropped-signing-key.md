# O30: a new list dropped a peer's signing key

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A key of 64 digits that only the last list had in full was published without its signing key, so no node could relay its claims. Case: `operator_guards`.

**Cause.** `sign` used the last list only to show that the key is public.

**Fix.** That list's peers complete a key like those of the network file.

**Test.** `a_key_of_64_digits_keeps_its_signing_key_from_the_last_list`.

**Cost.** None.

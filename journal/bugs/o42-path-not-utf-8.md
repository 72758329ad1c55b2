# O42: four commands panicked on a path that is not UTF-8

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `backup`, `restore`, `network-file` and `peer-list sign` did their work and then panicked. Case: `non_utf8_path_panics`.

**Cause.** `json!` panics if a value cannot be serialized, as such a path cannot.

**Fix.** The reports replace the invalid bytes, as that of `generate` did.

**Test.** `commands_write_to_a_path_that_is_not_utf_8`.

**Cost.** None.

# O8: swapped key files retired the new key

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A first rotation with `--key-file` and `--previous-key-file` swapped was signed and adopted. Case: `swapped_rotation_keys`.

**Cause.** `sign` allows a rotation to be added to a list that has none, and did not see that this one led to the network file's own publisher.

**Fix.** It refuses a new rotation to that key. Later lists that keep an existing rotation are signed as before.

Another model then found that the swapped order passed once the network file named the new key. So a rotation must also start at the signer
of the replaced list. With no such list and the new key in the network file, nothing shows which key is the older.
Expected failure: `swapped_key_files_are_refused_without_a_list_when_the_network_file_names_the_new_key`.

**Tests.** `swapped_key_files_in_a_first_rotation_are_refused`, `no_first_rotation_is_signed_while_the_network_file_and_the_list_have_different_keys`.

**Cost.** A rotation that is added late needs a network file with the previous key, and an empty `--output`.

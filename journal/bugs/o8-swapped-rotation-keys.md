# O8: swapped key files retired the new key

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A first rotation with `--key-file` and `--previous-key-file` swapped was signed and adopted. Case: `swapped_rotation_keys`.

**Cause.** `sign` allows a rotation to be added to a list that has none, and did not see that this one led to the network file's own publisher.

**Fix.** It refuses a new rotation to that key. Later lists that keep an existing rotation are signed as before.

Another model then found that the swapped order passed once the network file named the new key. So a rotation must also start at the signer
of the replaced list. A list of 0.3.0 names none, so `sign` tries both keys on it.

With no such list, nothing showed which key was the older. `network-file` now records each replaced publisher in a comment, and `sign` refuses a rotation to one.
An editor or an earlier release leaves no such comment, so without a list `sign` also refuses a rotation to a key file that is over 10 s older.

**Still open.** If the files have also lost their times, the command's inputs equal those of a correct rotation, so no check can refuse it.
`swapped_key_files_of_equal_age_are_refused_without_any_record_of_the_old_key` is an expected failure.

**Rejected.** A new key in the network file, which released wallets would refuse.

**A failed attempt.** Commit d455616 required the last list for every rotation, which passes the expected failure. But it refused each correct script that writes a list to a new file,
as `restore_forgets_key_rotation` does, and it was undone.

**Tests.** `a_rotation_must_start_at_the_signer_of_an_unnamed_list`, `a_rotation_to_an_older_key_file_needs_the_last_list`, `swapped_key_files_in_a_first_rotation_are_refused`, `no_first_rotation_is_signed_while_the_network_file_and_the_list_have_different_keys`,
`swapped_key_files_are_refused_without_a_list_when_the_network_file_names_the_new_key`, `a_network_file_keeps_its_earlier_publishers_until_it_returns_to_one`.

**Cost.** A rotation that is added late needs a network file with the previous key, and an empty `--output`. One to a spare key that was generated first needs the last list.

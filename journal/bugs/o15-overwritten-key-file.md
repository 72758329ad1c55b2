# O15: an output flag destroyed a key file

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `verify --svg node.key` replaced the key. By the code, so did `simulate --plot`; `--event-log` appended to it, and `--state` renamed it. It has no case.

**Cause.** These flags did not check what the file held.

**Fix.** An image replaces only an image. `--state` and `--event-log`, whose own files may be damaged, refuse a key, a network file and a signed list.
`key generate`, `generate`, `network-file`, `peer-list sign`, `--history` and `check --output` had checks already.

**Test.** `no_output_flag_changes_a_key_a_network_file_or_a_list`.

**Cost.** One more read of the state file for each command.

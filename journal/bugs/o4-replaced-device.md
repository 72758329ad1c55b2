# O4: a device was replaced

Found by a model that tested the commands and wrote none of it.

**Symptom.** `--output` and `--state` replaced a device with a regular file. Case: `output_replaces_device`.

**Cause.** The atomic rename did not check its target's type.

**Fix.** `follow_links`, which precedes each replacement, refuses a device, a pipe and a socket.

**Test.** `a_special_file_is_not_replaced`.

**Cost.** One `stat`. Such a command now fails.

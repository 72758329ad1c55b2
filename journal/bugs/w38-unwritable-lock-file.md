# W38: another user's lock file was never updated

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After one `sync` as root, the wallet's user got `not_sent` for a mined send once the state was deleted, a repeated send was not resent, or no send left. Case: `root_owned_lock_file`.

**Cause.** A writer locked a read-only lock file and ignored the failed writes of its record. A takeover gave the file the new writer's owner and umask.

**Fix.** A writer replaces a lock file that it cannot write, with an empty record if it cannot read it either. A takeover copies the owner, group and mode.

**Tests.** `lock_file_without_write_permission_is_replaced_with_a_writable_one`, `lock_takeover_keeps_the_mode`.

**Cost.** In a sticky directory, another user's lock file fails the write.

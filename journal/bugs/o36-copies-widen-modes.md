# O36: a copy of the private key became readable by all

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** `node.key.bak` had mode 0600 in the data directory, and 0644 in the backup and after the restore. Case: `restore_exposes_private_key`.

**Cause.** A copy's mode came from its name: private only for `*.key`.

**Fix.** A copy has at most its source's permission bits. Every `node.*` file but the three public records is private, which also covers the backups that 0.5.0 has widened.

**Test.** `no_copy_is_more_readable_than_its_source`.

**Cost.** None.

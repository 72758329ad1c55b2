# N32: an unreadable pool file counted as corrupt

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** After one run as root, the service started without its 20 queued transactions. Case: `pool_lost_after_run_as_root`.

**Cause.** Every read error renamed the file to `pool.corrupt`.

**Fix.** A missing permission or resource fails the start, as it does for a segment. An overflow file is tried again.

A model that tested the fix found that root's `pool.reserved` still failed the save (`root_reservation_loses_pool`). A start now removes that file.

Another model that tested the operator's tools, and wrote none of them, found that one transient `EIO` still renamed the intact file, and lost all 40 transactions.
Every read error now fails the start, and only wrong contents count as corrupt. An unreadable overflow file is tried again, and delays no other.

**Tests.** `unusable_reservation_of_an_earlier_run_is_replaced`, `unreadable_overflow_file_is_retried_and_delays_no_other`, and `file_is_kept_if_its_read_fails`, which had required the rename after `EIO`.

**Cost.** The operator must correct the file's owner, or move a file with a bad sector, before the service starts.

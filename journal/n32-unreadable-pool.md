# N32: an unreadable pool file counted as corrupt

Found by a model that tested the node's storage and wrote none of it.

**Symptom.** After one run as root, the service started without its 20 queued transactions. Case: `pool_lost_after_run_as_root`.

**Cause.** Every read error renamed the file to `pool.corrupt`.

**Fix.** A missing permission or resource fails the start, as it does for a segment. An overflow file is tried again.

A model that tested the fix found that root's `pool.reserved` still failed the save (`root_reservation_loses_pool`). A start now removes that file.

**Tests.** `unusable_reservation_of_an_earlier_run_is_replaced`, `file_is_kept_if_its_read_lacks_a_permission_or_a_descriptor`.

**Cost.** The operator must correct the file's owner before the service starts.

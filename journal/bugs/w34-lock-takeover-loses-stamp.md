# W34: a lock takeover with several waiters marked the state as a copy

Found by a model that tested the wallet and wrote none of it. The stamps of W24 introduced it.

**Symptom.** A process was suspended during a write while three others waited. In 0 to 6 of 120 trials, one got a false `state_recovery`, and a killed send was never resent.
Case: `lock_takeover_stops_resends`.

**Cause.** A takeover read the lock file, unlinked it and created a new one. A second waiter could unlink that one, whose holder then wrote its stamp to an unlinked file.
Another could lock the new file while it was empty, and the previous holder could commit after the read.

**Fix.** A takeover creates and locks a temporary file, deletes all others, copies the record, and renames its file over the lock file.
A writer checks the inode of its lock file after it has deleted the other temporary files, and repeats its write after a mismatch.

**Tests.** `lock_takeover_alone_prevents_the_previous_holders_commit`, `writer_that_begins_with_a_replaced_lock_file_cannot_commit`.

**Second finding.** A writer opened the lock file read-only after any error, and so one `EIO` lost the stamp too. It now does so only if permission is denied.
`faulty_offline_send_is_stored_unless_it_permits_another_payment` found this once the lock file recorded discardable sends.

**Cost.** Two more `stat` calls for each write. Waiters that delete each other's copies wait for another lock timeout. A takeover fails on a full disk.

# O27: a repeated backup overwrote the good one, and a restore could do nothing

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** The manual's commands copied a damaged segment over the last backup's. A third restore, or one into a mount point, left the damaged data in use.
A data directory behind a symbolic link could not be backed up. Case: `repeated_backup_and_restore`.

**Cause.** Pasted commands continue after a failed `mkdir` or `mv`, and `find` does not follow a link.

**Fix.** Each procedure is one `&&` list. A backup gets its name only once it is verified. A restore verifies it first, moves the directory's contents, and keeps the pool.

**Found in the fix**, by a model that tested it and wrote none of it. Moving a mount point's files filled the system disk (`restore_fills_root_disk`), so they now stay on theirs.
Merges failed each slow backup (`backup_fails_during_merges`), so it now copies from hard links.

**Test.** `each_procedure_of_the_manual_works_as_written_in_order_and_again` fails a backup, and restores three times through a link.

**Cost.** Earlier backups take space until the operator deletes them.

## Disk space

Suspected by a model that read the commands, and shown by tests.

| symptom | fix | test |
|---|---|---|
| On a disk that was over half full, a restore failed after it had stopped the node. | It links each old segment that equals the backup's, and copies only the other files. | `a_backup_is_restored_onto_a_disk_that_is_over_half_full` |
| A failed backup left its copy, and the links in `snapshot`, which keep merged segments on the disk. | A failure removes both. | `each_procedure_of_the_manual_works_as_written_in_order_and_again` |

A backup that a signal interrupts leaves them until the next one.

## Overlapping backups

Suspected by a model that read the commands, and shown by a test. A second run replaced `backup.new` after the first had verified it, and the first then gave the unfinished copy the name `backup`, and succeeded.
The commands now lock the data directory with `flock`, and a second run fails with a message. `each_procedure_of_the_manual_works_as_written_in_order_and_again` restores a backup that another has overlapped.

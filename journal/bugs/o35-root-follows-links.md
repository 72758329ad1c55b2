# O35: the service user directed root's `backup` and `restore`

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** With a link in its data directory, the node's user got a file that only root can read, or had its own file written into a directory of root's.
Cases: `backup_follows_service_user_links`, `restore_writes_through_link`. A FIFO named `node.*` hung `backup`, and one named `chain.log` every command.

**Cause.** Root used the directory's paths with its own permissions, and took each entry for a regular file.

**Fix.** `backup`, `restore`, `verify-store` and `network-file` use the directory [with its owner's credentials](../root-and-the-data-directory.md). Copies follow no link, and each open is non-blocking and accepts only a regular file.

**Tests.** `no_symbolic_link_is_copied`, `no_command_waits_for_a_fifo`, and as root `root_reads_only_what_the_owner_and_group_of_the_directory_can`, `root_writes_only_what_the_owner_and_group_of_the_directory_can`.

**Cost.** The directory must belong to the node's user, and `old.N` now does too. A link among the copied files is an error.

## Two refusals that this fix added

A model that tested it and wrote none of it found that root's backup in another user's directory failed `verify-store` after `cp -al`. A second link to the key is now accepted where the kernel lets no user create one
(`fs.protected_hardlinks`). Test: `root_restores_its_backup_in_a_directory_with_another_owner_and_group`. Root without `CAP_SETUID` and `CAP_SETGID` is still refused, because it cannot take the owner's permissions; the error now says so.

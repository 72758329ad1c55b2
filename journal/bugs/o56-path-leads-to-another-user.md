# O56: a user's link led root's commands to another user's directory, or to root's backup

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** After the fix of [O53](o53-parent-owner-redirects-root.md), the owner of a parent linked the data directory to a second user's. Root's `backup` copied that user's key, and `restore` replaced it.
A link to a private backup of root's made `restore` give its key to the link's owner.

**Cause.** A link's owner counted only if the target was root's, and not even then if the target had a private key of root's.

**Fix.** A path to a user's directory is refused if another user than root owns a link or a parent on it. A user's link must lead where that user can go, and gives only that user's permissions.
`restore` refuses to give root's backup to a user who owns a directory on the backup's path.

**Tests.** As root, `root_refuses_a_path_that_leads_from_one_owner_and_group_to_another` and `the_owner_and_group_of_a_data_directory_cannot_select_a_backup_of_root`.

**Cost.** Root cannot use a node's directory below an administrator's, such as a container's volume in a home directory. The node's user can. [O55](o55-renamed-directory-redirects-root.md) remains.

# O53: the owner of a data directory's parent directed root's commands

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A user who owned the parent renamed the data directory away and back. Within 14 attempts, root's `backup` copied a private key of root's, which `restore` then gave to that user.
With a link in the middle of the path, `restore` wrote into a private directory of root's without any race.

**Cause.** A missing directory had no owner, and so did one of root's. Both were then used by their path, as root. Only the last component's link was examined.

**Fix.** Root resolves the path one component at a time. A missing directory is an error, or is created by its parent's owner. Every link's owner counts, and a path that another user can redirect is replaced by the open directory's.

**Tests.** As root, `the_owner_and_group_of_a_parent_cannot_swap_a_directory_that_root_has_examined` and `a_restore_below_a_parent_with_another_owner_and_group_follows_none_of_its_links_as_root`.

**Cost.** A directory of root's below another user's needs `/proc`, and errors then name that path too. One behind another user's link is used as that user.

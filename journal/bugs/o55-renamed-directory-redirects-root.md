# O55 (open): a user can exchange directories that root has put below that user's

Found by reading the code for [O56](o56-path-leads-to-another-user.md).

**Symptom.** Root keeps two nodes' directories in a user's directory. That user renames them, and root's `backup` copies the other node's key.
By the code, the same holds for any directories in a parent that a group or everyone can write without the sticky bit.
Root also follows a third user's link in `--output-directory` or `--key-file`.

**Cause.** A rename needs no permission on the directory, and leaves no trace of who made it. The two flags are compared only with the data directory's owner.

**Why it is open.** To refuse every such path would refuse the manual's backup in an administrator's home directory. The flags need a resolution of their own, which is not built.

**Workaround.** Give root's commands only paths whose directories no user but root and the node's can write.

**Test.** `cases/open/o55_renamed_directory_redirects_root.py`.

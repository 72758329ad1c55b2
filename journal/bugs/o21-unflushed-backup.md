# O21: the manual's backup was not flushed, and its repair copies could be unreadable

A model that tested the node and wrote none of it saw both in the commands. Neither was reproduced.

**Cause.** `cp` does not flush, and `verify-store` reads the page cache. Under umask 077, root's `backup-*` copies are not readable by the node's user.

**Fix.** The backup runs `sync` on each file, and the repair uses `install -m 644`.

**Test.** `each_procedure_of_the_manual_works_as_written_in_order_and_again` runs the new commands, but also passes with the old ones.

**Cost.** None.

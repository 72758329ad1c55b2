# O31: the manual copied the history into a subdirectory

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** If the data directory existed, as a mount point does, the first node started at genesis, and the network stayed at `below_minimum_work`.

**Cause.** `cp -r` created `history` inside it.

**Fix.** The manual uses `cp -rT`, and refuses a directory that has a chain, which that would overwrite.

**Test.** `each_procedure_of_the_manual_works_as_written_in_order_and_again` creates the directory first.

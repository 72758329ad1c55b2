# O25: a replaced publisher's list erased the new one

Found by a model that tested the wallet and wrote none of it.

**Symptom.** After an app update named a new publisher, a follower overwrote the list that another process had stored. Four syncs used the versions 0, 30, 20 and 20.
Case: `replaced_publisher_erases_list`.

**Cause.** The merge of two states ranked their lists by rotations and version without verifying them, so an invalid list could outrank a valid one.

**Fix.** A list that verifies under the network file's publisher outranks any other, and only the rotations since that publisher count.

**Test.** `open_client_does_not_store_a_list_of_the_replaced_publisher_over_the_new_one`.

**Cost.** The lists are verified when a client is opened, and whenever another process has changed the list.

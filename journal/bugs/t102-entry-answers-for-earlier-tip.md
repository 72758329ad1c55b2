# T102: a confirmation ignored an entry machine that had left the verified tip

Found by a model that recorded calls in partitions and wrote none of the code.

**Symptom.** A query failed over to an entry's second machine, which had changed to the heavier side within the last 60 s. All 32 such calls verified the lighter side.

**Cause.** A query selects the verified tip. A node serves its recent tips, as unready ones, and then does not name its current tip. The wallet took that answer for the machine's claim, or with monitors ignored it.

**Fix.** After an unready answer, the sync asks that machine for its claim, unless it has stated a tip in this call.

**Test.** `entry_machine_that_answers_a_query_for_an_earlier_tip_is_asked_for_its_own`.

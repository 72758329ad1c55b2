# N16: a flipped bit was reported after minutes

Found by a model that ran the [final check](../final-check-0.4.md) of commit a475eb0.

**Symptom.** A bit that was flipped in a stopped node's segment was reported after 110 s, against 10 s. It has no case.

**Cause.** The first scrub goes by height, at the lowest priority. Index files were not scrubbed at all.

**Fix, in part.** A starting node first verifies the segments that are newer than its log, the latest first and at normal priority. That covers any
write by a program. The scrub also reads the index files.
Damage that is older than the log's last write still waited for idle time, so the whole first pass now has normal priority. With 2 million blocks, beside four busy
processes on one core, it is reported after 3.8 and 4.0 s instead of 5.7 and 8.3 s. Case: `flipped_bit_forgotten_by_restart`. One earlier report after 60 s was not reproduced.

**Still open.** A fault of the disk itself changes no modification time. Finding it within 10 s means reading the whole chain every 10 s, which is
78 MiB/s for 4 million empty blocks and grows without limit. One pass over 2 million blocks in the page cache took 0.46 s of CPU time, so that is about 9% of a core.
That is a limit: `a_flipped_bit_that_leaves_the_modification_time_is_reported_by_the_next_whole_scrub`.

**Tests.** `the_first_scrub_has_no_thread_of_the_lowest_priority`, `a_segment_that_changed_while_the_store_was_closed_is_scrubbed_first`, `scrub_finds_a_damaged_bucket_without_a_lookup`.

**Cost.** Each start reads the segments at normal priority and up to 128 MiB/s. After a restore or a copy, it reads them twice.

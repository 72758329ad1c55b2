# Repeated and stale sends in results, and two faults of the state file

Found by models that recorded a network under faults, or read the code, and wrote none of it. The record was not kept, so each cause is one that reproduces its symptom.

| symptom | cause | fix | test |
|---|---|---|---|
| 530 stable sends were reported again | A reorg revokes each count above the last common header of two proofs. The send was checked again, and a result had every checked send. | A stable send is reported only with a block that the client has not returned. | `send_that_stays_stable_in_its_block_after_a_reorg_is_not_reported_again` |
| 24 sends were `orphaned` although mined again, 23 in `check_blocks` | `check_blocks` reveals no id, so it looks for no send, but its result repeated their old statuses. | It omits the sends that had no block. A call that proves a block orphaned and gets no proof of a new one still says `orphaned`, which is true and permits no other payment. | `check_blocks_does_not_call_a_send_orphaned_that_it_has_not_looked_for` |
| With a shared state, only one process learned of a reorg | Each command is a new client, whose earlier tip is the stored one. The state cannot know which program a later process is. | None is possible without an identity for each program. Every open client does report it, and the manual now says so. | `two_open_clients_that_sync_in_turn_each_report_a_reorg_and_a_stable_send_once` |
| A new state had mode 0644 | Only an existing file's mode was copied. | It has 0600. | `saved_file_keeps_its_symbolic_link_and_its_mode` |
| A write after a failed flush succeeded at once | Equal bytes counted as durable. | The client that saw the failure writes them again, and any other flushes the directory. | `bytes_of_a_failed_flush_are_written_again` |

A send also hung once after `EIO` on a write. That repeats only if `strace` injects the error into Tokio's `eventfd`, for which the kernel never returns it.
With `EIO` from each of the first 46 operations on the state's files onward, no send took over 131 ms.

**Cost.** A write that changes nothing flushes the directory. Two users who share a new state must widen its mode.

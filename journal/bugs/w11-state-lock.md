# W11: the state's lock failed sends

Found by a model that tested the wallet and wrote none of it.

**Symptom.** Sends failed under contention in one process, beside a suspended process, and beside a forked child. Cases: `concurrent_sends_fail_on_own_lock`, `suspended_process_blocks_sends`, `fork_inherits_state_lock`.

**Cause.** Every writer polled one lock for at most 1 s. A child's copy of the descriptor kept it after the parent had closed it.

**Fix.** A client's writers queue in memory, and the lock is released explicitly. Safety no longer rests on it: a writer creates a unique temporary file, deletes
all others and only then reads, so a stale writer's rename fails and it starts again. A waiter can therefore replace the lock of a holder that has not changed for 2 s.

**Tests.** `concurrent_sends_of_several_clients_are_all_stored`, `lock_of_a_suspended_process_does_not_fail_a_send`, `writer_that_has_lost_its_lock_cannot_overwrite_its_successor`, `copy_of_the_descriptor_does_not_keep_the_lock`.

**Cost.** Each write lists the state's directory, and holds one more descriptor.

**Second finding.** A model that tested these fixes and wrote none of them found that with flushes of 2.5 s one process interrupted another until its send failed, and that a strict timeout
did not cover the queue. A temporary file's name now has its writer's conflicts, each of which doubles the time that others wait. A strict call stops waiting at its timeout, with `save_error`,
or an error for a new send. Tests: `writer_that_has_had_conflicts_keeps_its_lock_longer`, `strict_timeout_ends_the_wait_for_another_writer`.

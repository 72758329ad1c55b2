# N18: a seccomp filter ended a ready node at its first datagram

A model that tested the node and wrote none of it ran it under a filter that kills on `io_uring_setup`, as `SystemCallFilter=~@aio` does.

**Cause.** Each thread created its ring at its first reply, so the node reported ready and then died of SIGSYS.

**Fix.** Binding the UDP socket creates a ring and submits to it once. Such a filter now ends the node before it listens.
A filter that returns an error leaves the node running without `io_uring`, as before.

**Cost.** The node still cannot run under a filter that kills, and it prints no message: the kernel ends it.

**Tests.** Case `io_uring_filter_kills_node`; `a_filter_that_kills_on_io_uring_ends_the_node_before_it_listens`, which failed without the fix;
`a_node_starts_under_a_filter_that_fails_io_uring_calls`.

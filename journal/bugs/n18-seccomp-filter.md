# N18: a seccomp filter ended a ready node at its first datagram

A model that tested the node and wrote none of it ran it under a filter that kills on `io_uring_setup`, as `SystemCallFilter=~@aio` does.

**Cause.** Each thread created its ring at its first reply, so the node reported ready and then died of SIGSYS.

**Fix.** Under a seccomp filter, a child process first creates a ring and submits to it. If that dies, the node runs without `io_uring`, as under a filter that returns an error.
The first fix made those calls in the node itself, which then died before it listened, without a message (K23).

**Cost.** One `fork` at the start, which the filter must not kill on.

**Tests.** Case `io_uring_filter_kills_node`; `a_node_serves_under_a_filter_that_kills_on_io_uring`; `a_node_starts_under_a_filter_that_fails_io_uring_calls`.

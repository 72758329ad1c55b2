# O18: a reload just after the start ended the node

A model that tested the node saw it within 2 ms of the start.

**Cause.** The signal arrives before the process can install a handler. systemd counts that exit as clean, so `Restart=on-failure` does not apply.

**Mitigation.** The unit has `RestartForceExitStatus=SIGHUP`. The process still ends: an earlier handler would only shorten the interval.

**Test.** `a_node_survives_sighup_directly_after_execve` is expected to fail: it stops the node at `execve` with `ptrace` and delivers the signal there.
`systemd-analyze` accepts the unit, which was not run under systemd.

**Cost.** Such a node starts 5 s later.

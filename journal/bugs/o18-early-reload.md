# O18: a reload just after the start ended the node

A model that tested the node saw it within 2 ms of the start.

**Cause.** The signal arrives before the process can install a handler. systemd counts that exit as clean, so `Restart=on-failure` does not apply.

**Fix.** The unit's reload waits until `/proc/PID/status` shows the handler, and only then sends the signal.

**Still open.** A direct `kill -HUP` can arrive before the program's first instruction, so no program can survive it.
`RestartForceExitStatus=SIGHUP` then starts the node again after 5 s.

**Tests.** Both stop the node at `execve` with `ptrace`. `a_node_survives_the_units_reload_directly_after_execve` runs the unit's commands there.
`a_node_survives_sighup_directly_after_execve` delivers the signal itself, and is the expected failure of K23.
`systemd-analyze` accepts the unit, which was not run under systemd.

**Cost.** The unit needs `sh`, `grep` and `sleep`.

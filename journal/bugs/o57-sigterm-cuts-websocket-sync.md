# O57: an entry cut a slow WebSocket sync 1.5 s after SIGTERM

Found by a model that tested the entries and wrote none of them.

**Symptom.** With a round trip of 0.9 to 1.8 s, a sync that the only machine had admitted before SIGTERM ended in `deadline`.

**Cause.** The fix of [W70](w70-unready-entry-keeps-websockets.md) closed the WebSockets of every unready machine, also while it waited for their syncs before its exit.

**Fix.** A terminating machine keeps its open WebSockets. It still refuses new ones.

**Test.** `a_terminating_machine_refuses_the_upgrade_and_serves_its_websockets`.

**Cost.** An open WebSocket with requests at most 2 s apart delays the exit, by up to 20 s.

# W70, the node's part: an unready entry machine kept its WebSocket wallets

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** Behind `deploy/nginx.conf`, every sync refused while its machine had `drain`, beside two ready machines. After SIGTERM, npm wallets waited 21 s. A hung machine held its wallets for 60 s.

**Cause.** The machine accepted each upgrade whatever its state, so the proxy had no reason to try another. The wallets that kept arriving also prolonged its drain to the limit.

**Fix.** While `/health` fails, the upgrade gets 503. An open WebSocket is closed after 1 to 1.5 s of that. A drain ends 2 s after the last request, instead of 2 to 4 s. The proxy selects a machine by a probe of `/health`.

| option for a hung machine | result |
|---|---|
| A short `proxy_read_timeout` | nginx applies it to the open WebSocket too, so it would close those of slow phones. |
| The same, with pings from the node | It costs traffic, and nodes of 0.5.0 send none. |
| A probe that only marks the machine as failed | A mark outlasts a restart, so a rolling restart can leave no usable machine. |
| A probe whose last address gets the upgrade, with `max_fails=0` | Chosen. It also passes over an unready machine of 0.5.0. |

None but the last was built.

**Tests.** `an_unready_machine_refuses_the_upgrade_and_closes_its_websockets`, `nginx_passes_over_a_dead_hung_or_draining_machine`, `nginx_keeps_an_idle_websocket_and_refuses_only_while_no_machine_is_ready`.

**Cost.** One more connection from the proxy to the machine for each WebSocket, and 1 s for each while its first machine hangs. An unready machine no longer takes sends or queries by WebSocket, even if it is the only one.

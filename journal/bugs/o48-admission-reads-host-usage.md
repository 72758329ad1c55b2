# O48: admission measured the host's cores, and `deploy/` disagreed with Kubernetes and nginx

Found by a model that reviewed the code and wrote none of it.

**Symptom.** Found by reading. A pod with 2 threads and no CPU set averaged `/proc/stat` over the whole host. It could not reach the usage of 65% at which the gate protects hellos, and busy neighbours could raise it.

**Fix.** With fewer threads than cores, the usage is the share of time in which the server's threads are not parked. That includes the time in which another process has their core. Otherwise nothing changes.

**Test.** `one_busy_thread_has_a_high_usage_on_a_host_with_many_cores`.

**Cost.** None known. The behaviour of such a pod under overload was not measured, before or after.

## The rest

| finding | fix | test |
|---|---|---|
| Under a CPU quota, the threads counted as busy only once they were throttled. | If the lowest quota of the cgroup and its ancestors is at most the thread count, the usage is that cgroup's share of it. | `usage_is_relative_to_the_lowest_quota_of_a_cgroup_on_a_host_with_many_cores`, on files of both cgroup versions. No real cgroup was created. |
| `sessionAffinity` holds for each port, and some providers reject it. | One pod on each host, and UDP first. | None |
| A pod exited before the balancer had removed it. | A `preStop` delay of 20 s. | None |
| An overload dropped the probes, which would restart every pod. | They use the API on loopback. Public probes outside the scheduler would have given a flood an unlimited share. | `the_pod_of_the_kubernetes_manifest_starts_and_its_probes_tell_a_drain_from_an_exit` |
| nginx left a machine unused for 10 s after one failure, had no IPv6, and did not mention its connection limit. | [W70](w70-unready-entry-keeps-websockets.md), and two lines. | The tests with nginx, which omit the IPv6 listener |

`nginx.conf` runs in nginx, `alerts.yml` in `promtool`, and `node.toml` in nodes. Tests run only the commands of `kubernetes.yml` and `superblock.service`, and nothing of `Containerfile`: no cluster, systemd or container engine was available.

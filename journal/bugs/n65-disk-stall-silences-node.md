# N65, N66: a stalled disk silenced the honest peer, and a lighter fork won

Found by a model that tested the storage and the operator's tools, and wrote none of them.

**Symptom.** One honest peer and 7 on a fork, without monitors. While the honest peer's disk stalled, it completed connects and answered nothing, so every sync adopted the fork after 13 s.
There were two triggers: one wallet's `send`, whose reservation of disk space waited for a frozen file system (N65, 24 of 24 syncs), and one audit's page fault (N66, 36 of 36).

**Cause.** Admitted jobs run on the workers that also answer claims, and moved to the disk threads only after a long turn had *ended*. The blocked thread was also the one that polls the
server's sockets, so further cores did not help. A claim over TCP was an admitted job too, and so waited behind the disk even then.

**Fix.** A task with a runtime of its own checks the workers every 250 ms. If one is still in the same turn, the task registers both sockets with that runtime, and runs a worker for the jobs that read
only memory. Admitted jobs go to the disk threads. While the disk is slow, a new connection gets its claim before it becomes an admitted job, also if that claim starts an update.

| option | why not |
|---|---|
| Move the reservation to a blocking thread | It leaves the page fault, and whatever blocks next. |
| Run all admitted jobs on the disk threads | A wake-up for each job, which costs as much as several claims. |
| The task on the node's runtime | Built first. A model that tested it and wrote none of it put the event log on the stalled disk. Its write blocked that runtime after 5 s, and the fork won in 18 of 18 syncs. |
| One more thread in the server's runtime | The runtime would wake it for ordinary work on a one-core node, and it need not take over the polling. |

The same model found that the node read a block while it held the lock of its known tips, which each claim takes. That read now precedes the lock. With evicted mappings, a claim also read the tip's record to add the caches to its prover, so
during a stall it uses the plain one. And a stalled entry that answered hellos held wallets for 4.3 s instead of 0.4, so the standby ignores hellos.

**Result.** With the frozen disk, 6 of 6 syncs verify the honest tip. With stalled reads, 6 of 6 refuse, because the honest peer claims its tip and cannot prove it.

**Test.** `claims_are_answered_by_udp_and_tcp_while_jobs_block_the_worker_and_all_disk_threads`.

**Cost.** Four timer wake-ups a second, two atomic additions per turn, three threads and a few descriptors. A claim waits up to 0.5 s at the start of a stall. Relays and WebSockets stay silent during it; no wallet concludes anything from that.

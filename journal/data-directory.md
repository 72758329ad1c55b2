# What a node may assume of its lock, its file system and its threads

Models that tested 0.4.0 and wrote none of it lost accepted transactions in four ways. Each had a cause that was wider than its symptom.

| fault | 0.4.0 | now |
|---|---|---|
| the volume is mounted after the start | deletes the volume's 50 saved transactions | all 50 are mined |
| the chain is replaced by another network's | mines 5 of 5 old transactions | none |
| no thread can be created for 6 s | panics, and loses 50 of 50 | keeps running |
| no descriptor is free at the stop | loses the pool | saves it |

## The lock

The store checked its lock only before it rewrote a replaced log. Six other writers used the directory's path: the pool, the list, the key's records, the proof cache, the kept chains and the store's own removals.

| option | result |
|---|---|
| Check the lock before the pool's save | Leaves the other writers. |
| Lock the directory itself, which no removal of a file can undo | The backup commands of 0.4.0 take that lock, and would always fail. |
| Check before each change by path | A mount between the check and the change still redirects it. |
| Use only the directory's descriptor | Under a mount, the node acknowledges blocks that its next start does not find. |
| **Check by path, then change by descriptor** | Chosen: `DataDirectory` is the only way to change an entry. It costs two `stat` calls for each change, and four for each commit. |

A removed lock file leaves a gap between the check and the change that no call closes, so a commit checks again before it is acknowledged.
The command takes the lock before it reads the key or opens the event log.

A refusal to save would have lost something that 0.4.0 keeps: the pool of a node whose directory was emptied. So a node without its lock locks the path again, and only *adds* overflow files.
If another node runs there, it exits with an error that names the loss.

## The network

A marker file beside the pool would have kept the format, but the restore commands of 0.4.0 keep only the pool's files, which would then look like those of an earlier release.
So each file has the genesis hash. A file without one gets it at the first start. The price is that 0.4.0 cannot read the new files.

Another network's pool is neither deleted nor an error: it becomes an overflow file, which that network loads if it returns. The cleanup of kept chains compared only the work in their names, and deleted those of another network too.

A pool that 0.4.0 saved, and whose chain is replaced before any later release has opened it, gets [the network of the cached proof](bugs/n52-old-pool-on-new-network.md).

## Removing the pool's files

Wallets resend, so a review proposed a best-effort save without the reservation and the overflow files. But a client of the HTTP API does not resend, and 0.4.0 keeps its transactions through a full disk and a deep reorg. Both stay.

## The file system

| operation | if it is refused |
|---|---|
| `chmod`, `chown`, `madvise`, `statfs`, `ftruncate` | It is skipped. A temporary file is created with the mode of the file that it replaces. |
| the flush of a directory | The whole file system is flushed ([N51](bugs/n51-refused-directory-flush.md)). |
| a hard link, `RENAME_NOREPLACE` | The file is copied, or an empty file reserves its name. |
| `fallocate` | The pool writes its reserve. The log has none, as without `O_TMPFILE`. |
| a shared mapping | Segments are mapped privately. |
| `flock`, any `mmap`, the flush of a file | The node does not start. Reading the segments into memory would need the whole chain's size. |

A refused `madvise` had marked each segment as damaged, and a reservation that failed for any cause but a full disk had counted as a success.

## Threads

Tokio's `spawn_blocking` queues a job if the system refuses a thread, but panics if the runtime has no blocking thread, and it ends idle ones after 10 s. So both runtimes start one and keep all.
Catching that panic at each call does not work: the job is queued, and its handle is lost. The store's thread that mapped segments during the start was removed.

A service that panics for any other cause no longer takes the pool with it. A start without enough threads still prints Tokio's panic before its own error, because Tokio has no other report.

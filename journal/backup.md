# Backup and restore as commands

**Problem.** The manual's backup was a shell list of 12 lines, and its restore one of 10. Nine bugs were found in them (O2, O3, O12, O13, O21, O27, O29 and their sequels).
[O12](bugs/o12-truncated-log.md) had no fix: a log that is cut between two commits equals an earlier, valid log, so only a record that is written with the copy can show the cut.

## Decisions

| question | choice | rejected, and why |
|---|---|---|
| A consistent copy of a running node | The backup maps the segments that one read of the log names, and writes a new log for that view. A mapping outlives a merge or a reorg. | Hard links in the data directory, as before: they need write access, and an interrupted run kept merged segments on the disk. Open descriptors: one for each segment. |
| Telling a backup without its manifest from one of an earlier release | Two files that check each other: `manifest.json`, and `manifest.sha256`, which must equal what the manifest implies. `backup.incomplete` exists until both are durable. | Refusing every copy without a record: the attempt at O12 that was undone, because it refused valid backups. One file: its loss would pass as an old backup. |
| Checking the source | The checksum of each entry, in the copy. The node has validated the blocks. | `verify-store` takes 12.7 s of CPU time at 4 million blocks, and the whole backup takes 2.6 s. A copy without a manifest still gets it before a restore. |
| The digest | SHA-256, so that `sha256sum` checks a backup on a machine without the program. A restore reaches the disk's limit with it. | XXH3 would save CPU time, and was not measured. |
| An existing output directory | Refused, unless it is marked as incomplete. | Replacing it needs a rename of the directory, which fails for a mount point. |
| A restore's order | Lock, copy and check into `restore.tmp`, link the old chain and each replaced file into `old.N`, rename the segments, and rename the log last. | Moving the old files away first, as before: an interruption left no chain. |
| A key outside the data directory | `backup` reads the path that the node recorded. `restore` writes outside the directory only to `--key-file`, and never replaces that file. | Writing to the recorded path would let a file's contents direct a write by root. |
| Two signed lists | The backup's replaces the directory's only if it has all its publishers, and more rotations or a higher version. | The higher version alone lets a retired key win. |

`node.log-length` is gone. Removing the marker of a chain that was set aside was a wrong guess: only that shows the chain's loss before a backup. `node.peer-list` stays, because scripts that copy `node.*` would forget a rotation without it.

A test kills each command, or fails it, at each of its file operations. It found that the first version took a failed `stat` of `node.key` for a missing file, and replaced the key without keeping it.

## Time

Four million blocks, 776 MiB, on 4 cores of a busy virtual machine with ext4. Median and range of 5 alternating runs, in seconds.

| command | source in the page cache | source on the disk | CPU time, cached |
|---|---|---|---|
| `dd` of as many zeros with `oflag=direct`: the disk's limit | 0.81 (0.63 to 0.93) | 0.73 (0.67 to 0.78) | 0.25 |
| `cp -r` and `sync` | 0.74 (0.72 to 1.16) | 1.66 (1.43 to 2.35) | 0.44 |
| `backup` | 0.99 (0.93 to 1.07) | 0.89 (0.85 to 1.14) | 2.6 |
| `restore` into an empty directory | 0.64 (0.55 to 0.73) | 0.80 (0.76 to 0.84) | 1.35 |

Each thread reads, hashes, writes and flushes one file in one pass, so the disk works while the others compute. The backup's further 0.3 s are the entries' checksums.

## Limits

A backup that loses both manifest files is treated as any other copy: it is fully validated, and its end is reported as unknown.
If a data directory has no readable log, signed list or cached proof, nothing that `restore` reads names its network.

# What root may do in a directory of the service user

**Problem.** The manual has root run `backup` and `restore`, and the node's user owns the data directory. With one symbolic link that user made root read any file for it, or
write into any directory ([O35](bugs/o35-root-follows-links.md)). Reading the code showed more ways: a hard link, `node.key-path` with a matching `node.identity`, a link named `chain.lock`,
a FIFO or a device under any name, and a swap between any check and its use. `verify-store` and `network-file` read the same files.

| option | result |
|---|---|
| Check each path before its use | Every check is a race, and `node.key-path` names a file outside the directory by design. |
| Descriptor-relative calls that follow no link, as in `cap-std` | It stops symbolic links, but not hard links or the recorded key path. Those need a copy of the kernel's permission check, with groups and ACLs. The store's readers would need a second implementation. |
| A child process as the owner, with a pipe to root | As safe as the next, and needs a protocol for files and errors. |
| `setfsuid` in each thread | Only Linux has it, and a worker thread that omits the call is root. |
| **The whole process takes the owner's effective ids, in phases** | Chosen. The kernel checks every operation, also in code that is added later. |

`backup` opens and maps its sources as the owner, and then writes as root. `restore` opens the backup as *its* owner, and then writes as the data directory's. Only descriptors pass
between the phases, so the commands raise their soft limit of descriptors. The copies follow no link either, because `cp -r` gives root a directory that still has the user's links.

## Details that a first design got wrong

- **The directory's group is not the user's.** The manual's `install -d -o superblock` leaves root's group, so the groups come from the user's account.
- **The owner may not reach its own directory**, as below Docker's volumes. The command then uses the descriptor's path in `/proc`.
- **The operator's own paths can be the user's too**: `--key-file /var/lib/superblock/node.key`, or an output directory below the data directory. Those are used as the owner.
- **Root's backup can be in a directory that an administrator created.** That user cannot read its key, so `verify-store` and `restore` read a source as root if its `node.key` is private to root
  and has no other name. They still copy no link, and use no recorded path.
- **A volume can belong to root and be writable for the node's group.** The owner is then that of its entries.

## Costs and limits

A node that runs as root in a directory of another user cannot be backed up until the directory is root's. On macOS the commands must run as the owner.
The [whole path is examined](bugs/o53-parent-owner-redirects-root.md), but a shared directory of root's is not protected while it has no entry of another user.
A path that [leads from one user to another](bugs/o56-path-leads-to-another-user.md) is refused, but [renames can still redirect root](bugs/o55-renamed-directory-redirects-root.md).

Root without `CAP_SETUID` is refused (O52). Landlock would confine it to the directory without any capability, and was not built: it permits a planted hard link, and binds only one thread, while the verification uses a shared pool.

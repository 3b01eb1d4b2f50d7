# Quotas

## The problem

One show could fill a disk that others share. The file system's own quotas had to be set on each server, ended at a failover, and did not show in `df`. XFS gave `ENOSPC` for a project. A store to a mapping was lost if a quota refused its writeback ([realwork-3](bugs/realwork-3.md)).

The options below were weighed on paper; only the chosen ones were built. No time was measured, since the only kernels with quotas here run in an emulator.

## Who counts

The kernel does, so usage is as durable as the tree, and a report reads no directory. The map has only the limits, and each server sets them on its disk at each change, at its start and every 10 s. Project IDs are 10⁹ plus the map's version, so no two volumes collide on a disk after a move.

ext4 has no default limit for users. So a user's first mutation sets that user's limit, on XFS too, where a changed default would not reach the users that it knows. A volume without a user quota pays an atomic load.

## Giving existing files their project

A directory with a project refuses to take another project's file. So a rename that succeeded must find the same projects on the standby, and in a redo.

| Option | Result |
|---|---|
| Walk each replica while it serves, as `xfs_quota` does | Lost. A standby that is ahead, or a power loss that keeps a directory's project and not its file's, refuses an acknowledged rename |
| Walk the primary, and rescan the standby | Lost. The volume has one copy for the whole scan, and the redo has the same fault |
| A log record for each file | Exact, but a new record type that 06d6d31 cannot read, and a flush for each of millions of files |
| **Pause, change a batch of directories on both replicas, sync, resume** | Chosen. It is the pause of [snapshots](snapshots.md) |

A directory and its files change in one pause, so a save that renames a new file within its directory never gets `EXDEV`. Passes repeat until one finds nothing, and the map then records that. The first version took the project of the quota's own directory for that record, although it comes at the end of the first pass ([checks-10](bugs/checks-10.md)). A note in the state directory covers each batch, so a crash within one makes the next catch-up scan ([checks-9](bugs/checks-9.md)).

## Stores to mappings

| Option | Result |
|---|---|
| Admit every write against each of its file's quotas, as for the disk's free space | Lost. It needs the file's owner and project, and a `quotactl`, on the path of each write. `chown` and a lowered limit would still take the space |
| Exempt the writeback, and nothing else | Lost. A mapping could ignore any quota |
| **Count reserved pages for each quota at a fault, and exempt the writeback** | Chosen. Writes pay nothing. Usage can exceed a limit by pages that were reserved within it |

The exemption is that of a replayed write. On XFS it suspends the disk's quotas for one system call, while no other call allocates.

## `statfs`

The mount sent every `statfs` to the root; a directory now sends its own. With a quota on the whole volume, the server's own `statfs` of the export directory showed that limit as the disk's size, and would have synced every write near it. It now asks the state directory.

## Gaps

- Old symlinks keep project 0. `file_setattr` of Linux 6.17 could change that.
- A user's limit covers a file system, so it needs a volume that has its own.

# Executing calls

- **No descriptor cache.** `open_by_handle_at` and `close` cost about 5 µs, against a round trip of 100 µs or more. A cache needs eviction on reap and rmdir, or it keeps their space. Without one, descriptors are bounded by the calls in progress, and a mutation holds none while it waits for the log.
- **Checking an unlink before its hidden link.** Making the link and undoing it changes the ctime of a file whose unlink failed. Emulating the sticky-bit rule would make the server decide and not its kernel. Calling rmdir on a non-directory (or unlink on a directory) runs all of `may_delete` and then fails with ENOTDIR or EISDIR, so the kernel gives the verdict with no effect.
- **Create is mknod.** The server needs no descriptor, so one code path makes every type of file.
- **One fsync for each mutation.** ext4 issues a device flush for an fsync whose transaction is already committed, so syncing both the parent and the child costs a third flush. Both file systems commit in order, so the last-changed inode is enough.
- **Lock modes.** With plain reader-writer locks, readdir (shared) does not wait for a create (parent shared), and could return an inode number that a power loss then changes. A `List` mode conflicts with `Parent` and with nothing else that reads.
- **A failed append is undone.** A local disk leaves a short write on ENOSPC. Half a record in a shared log is the failure that the customer fears, so an append is truncated back and reports ENOSPC.
- **One FUSE connection for each volume.** `FUSE_ATTR_SUBMOUNT` works only for virtiofs, so a separate `st_dev` needs a separate mount. It also separates the per-superblock rename mutex, through which a dead server would block renames on other volumes.

## The walk

The first walk opened every component: openat2, name_to_handle_at, statx and close, eight times. A depth-8 stat cost 88 µs of CPU on one thread and 143 µs on eight, which contend for the descriptor table. 250,000 calls/s on 16 cores allows 64 µs for the whole call.

The server is the tree's only writer, so it can keep the IDs and attributes of directories exactly: the name locks already say when one changes. It still lets the kernel search the whole path as the user on each call, with name_to_handle_at and statx and no descriptor. A directory that is swapped for a symlink meanwhile would lead that search out of the export, so the result counts only if every cached name is still current afterwards.

`BenchmarkDepth8`, CPU µs for each call, one run on a machine at load 95:

| | 1 thread, before | after | 8 threads, before | after |
|---|---|---|---|---|
| stat | 88 | 31 | 143 | 42 |
| open | 89 | 34 | 134 | 42 |
| ENOENT | 91 | 27 | 138 | 31 |

What is left of an ENOENT: 42% is the four setresuid and setresgid calls, and 14% the kernel's search. Leaving the gid unrestored would save one or two of the four. Not done: the server would create its own files with a stranger's group, for about 5% of a whole call.

# Proving "identical to a local disk"

## Problem

A test of a file system is only as good as its expected values, and hand-written ones encode the author's idea of Linux. The faults that matter are also silent, and need two clients.

## Method

- **Every check runs twice**: on a local disk with one directory under both names, and across two mounts. The local run tests the test. The local directory is beside the export, on the server's image. The first version used the temporary directory, which may be tmpfs (no `FALLOC_FL_ZERO_RANGE`) or overlayfs.
- **A "process" is a locked thread** that unshares its descriptor table and working directory and sets its own credentials. The descriptor table owns POSIX locks, so it is a separate lock owner, and a check stays one Go function. Child processes would have needed a command protocol.
- **A difference is asserted, not skipped.** Its check states both results, so it fails when the difference goes away. That happened within the hour: whole-path forwarding fixed `private/.`.

## The differential test

| Question | Choice | Why |
|---|---|---|
| How to compare timestamps | Wait for a clock tick before each step, and replace a time by the number of the step that produced it | Stateless, and stronger than "did it change". The tick limits a run to about 130 calls/s |
| Where to read the tree after each step | From the export, and through the mounts only at the end | A walk through a mount refreshes the kernel's cached inodes. That would have hidden the `SEEK_END` bug below |
| How to pick an existing path | The successor of a drawn path in sorted order | An index selects another path whenever shrinking removes a step |
| How to reach useful states | Start with one file open in every process, and draw paths by type | With blind draws, 6 of 40 `copy_file_range` calls and 5 of 31 `mmap` calls succeeded; then 27 of 63 and 20 of 36 |
| How to notice a generator that tests nothing | Fail if some call never succeeded | It caught `getxattr` after an unrelated change |

Not compared: `st_blocks` (delayed allocation), `st_blksize`, bytes stored beyond the end in a mapping's last page, and the atime directly after `mmap` and `copy_file_range`.

It can fail. A bind mount with `noatime` is found and shrunk to one call in every run of the package. Two bugs put into the mount were found too: a 1 s entry timeout in the 6th sequence, shrunk to three calls, and a `mkdir` without umask, which 100 s of shrinking on a loaded machine left at 38 calls. Shrinking is slow, since each attempt is a real run: 104 s and 189 s for sequences of 150 steps, which is why the self-test uses 10.

## Bugs found

| Found by | Bug |
|---|---|
| programs | SQLite in WAL mode kept 53 of 100 transactions and passed `integrity_check`: both kernels wrote back whole pages of the shared index. Exclusive page ownership fixed it |
| conformance, posixtest, differential | An open `O_TMPFILE` file was freed before its hold was granted |
| conformance | `open(O_RDONLY\|O_TRUNC)` of a running binary gave `ETXTBSY` after truncating it |
| conformance | `SEEK_DATA` skipped stores to a mapping, another client's `read` missed them, and their writeback overwrote an mtime that was set later |
| conformance, differential | `O_NOATIME` was ignored, and a read at the end of a file left the atime |
| differential, at step 375 of a sequence | For 200 ms after a file lost one of its names, `SEEK_END` gave a stale size. The fix for another race made the kernel discard the reply |
| differential | Forwarding read a final symlink for `mkdir("link/")`, which set its atime |
| xfstests generic/344 and 346 | A fault between the kernel's invalidation and a `write`'s arrival read the old page, and a store to it then undid the write. Faults now wait for this mount's writes |
| differential, with crashes | On XFS, a power loss changed the mtime of exchanged directories |
| differential, with crashes | On XFS, file IDs were issued twice after a power loss, so a removed directory's descriptor reached a new directory |

The last one showed only as an old mtime on an empty directory. The first guess was that redo gives one file's kernel ID to another, and a guard against that changed nothing. Logging each new ID showed 11 duplicates in 986 lines: XFS counts a free inode's generation up, so it repeats whatever the power loss discarded.

Each has a check in `test/conformance`.

## Differences that were examined and kept

- **The cached size, `getcwd` after a remote rename, and the sticky-directory sysctls** were kept at first: pushing sizes seemed to need a round trip to 4,000 clients, and we believed that FUSE does not show working directories. [kernel-state-refresh.md](kernel-state-refresh.md) has what replaced that.
- **`default_permissions`** would fix the order of errnos, the sticky bit and `.`. It doubles the requests, and moves the decision to the client.
- **Birth time.** A check required it to equal a new file's mtime, as on ext4. With redo, the file is made before its intent, 5 ms earlier in one run. The check now requires a time within the `open` call. Directories and symlinks are made after their intent, so their birth time follows their mtime, which generic/423 reports.

## Outside suites

The results are in `docs/reference/local-disk-differences.md`.

- pjdfstest first counted 8,798 cases, against 8,827 on ext4: it checks the ctime after a rename only on file systems that it knows by name.
- fsx and fsstress call `sync` and drop the machine's caches. Both were changed to leave other file systems alone, and xfstests ran in its own mount and PID namespaces.
- generic/344 and 346 first timed out, with no error in their output so far, and were nearly written off as slow. With a longer limit they showed lost writes; after the fix both pass, in 490 s. generic/069, 074 and 551 were slow and not hung: their counts in `/proc/PID/io` kept rising, at 1,100 to 2,100 calls/s for each process with a load average above 100. 069 makes six million 4-byte calls and passed in 3,723 s, and 551 in 2,875 s. 074 was stopped after 15 of the 50 files of its third part, and passed in 383 s with one loop in place of ten.
- After an fsstress run of 1,500 operations per process, both mounts and the export had equal names, attributes and checksums. The run of 2,500 left 37 GB of sparse files, and its comparison was abandoned.
- The counts combine runs on several commits of one morning, all with redo except the time limits of 069 and 127. Only generic/344, 346, 020, 486 and 732, the 75,121 random calls, and a run on XFS (pjdfstest, 12,000 fsx operations and 4,000 of fsstress) ran after the fix for the lost write.

# Results that the kernel gives without asking

## Problem

With zero timeouts the kernel still answers some calls from its own inodes and dentries. After another client's change these were silently wrong, for as long as nothing looked the file up again:

| Call | Reads | In Linux 6.12 |
|---|---|---|
| The offset after an append | `i_size` | `generic_write_checks_count` |
| `copy_file_range`, `FIONREAD`, a first page fault | `i_size` | `generic_copy_file_checks`, `file_ioctl`, `filemap_fault` |
| `sendfile` and `splice`, unless the kernel's `fuse_splice_read` heeds direct I/O | `i_size` | `filemap_splice_read` |
| `getcwd`, `..`, the loop check of `rename` | dentries | `fs/d_path.c`, `follow_dotdot`, `lock_rename` |

## Options for the size

| Option | Result |
|---|---|
| Invalidate the attributes | These paths never revalidate them. |
| Report a huge size, so that the kernel always asks | Copies and faults become exact, but `FIONREAD`, `statx(DONT_SYNC)` and append offsets become garbage, on one client too. |
| Restart the append when its offset is stale | The kernel refuses `ERESTARTSYS` in a reply. |
| Set the offset through `pidfd_getfd` | `write` stores its offset after the reply, so this races with the caller's next `lseek`. Stopping the caller first needs ptrace. |
| A page hold for each open file | Exact under faults too, but 24 bytes more for each of 8 million handles, a ping each second from every client, and no deferred writes. |
| Tell the holders of a reference after each resize | Built. The references exist already, so an uncontended write pays one table lookup. |

Only the last was built. NOTIFY_STORE can only raise a size, and can undo a concurrent local truncation. A LOOKUP sets any size, and the kernel discards a reply that a local change has overtaken. So the mount calls `statx` on a hidden name of its own root, and answers that lookup with the open file's node. That works for a file without a name or permission, too.

A client that has only looked the file up evicts it, which returns its reference and ends the recalls. An append that lost a race is told the real offset by the server, and raises the size before it returns. Its own offset stays wrong: the kernel chose it before the request.

## A `stat` during this mount's own truncation

The history checker, on separate machines, saw a `stat` with a size from before another client's write. On Linux 7.3, a `stat` that overlaps the same kernel's `ftruncate` or `fallocate` shows the cached size with the reply's other fields. With no refresh and a round trip of 4 ms, 15 and 32 of 60 such calls were stale; none was beside a write, `copy_file_range`, `O_TRUNC`, `fchmod` or `link`, and no `SEEK_END` was. That fits `FUSE_I_SIZE_UNSTABLE`, though 6.12's source has no such replacement and 7.3's was not at hand.

Making the `stat` wait for a truncation in progress is not enough: the kernel sets the flag before it sends the request, so one can begin after the mount's check. The mount instead tracks the size that the kernel is known to have, and if a reply differs, repeats the hidden lookup until the kernel has taken it. Own writes keep that size known, so `write` and `fstat` cost nothing more. The check is skipped while a write is in progress, which leaves the instant between that write's end and the reply.

## Options for directories

A recall for every cached directory would put a hold on each component of each path. Checking a leading `..` with the server would add a round trip to every `../include/x.h`, and cannot help `getcwd`. But `chdir` and `fchdir` always send ACCESS, so the mount does know the working directories. It takes a reference on them and their ancestors with `locate`, which also returns the path and so closes the race with a rename.

After a recall the mount looks the new path up **as the user** who entered the directory. Sending the entries with the recall would work for any path, but would hand out authenticated nodes that skip search permission.

Two clients that move each other's working directories each hold their kernel's rename mutex while they wait for the other. A mount with a rename in progress therefore acknowledges at once, and repairs afterwards.

Open directories are watched from the next one-second tick. Watching them from the open would add a round trip to each directory that `find` visits.

## Cost

Medians in µs of three alternating runs, two mounts, an ext4 image, load average about 90:

| Call | Before | After |
|---|---|---|
| Append of 100 bytes, no other client | 218, 398, 305 | 268, 384, 325 |
| The same after another client's `stat` | 400, 276, 401 | 479, 237, 283 |
| The same while another client has the file open | 221, 398, 402 | 5536, 4585, 5643 |
| First `chdir` to a directory | 870, 826, 932 | 1383, 1225, 1648 |
| Later ones | 691, 525, 823 | 751, 948, 704 |
| Rename of another client's working directory | 5835, 5207, 6201 | 10014, 7741, 9069 |

The third row is the price: the other client's lookup flushes the deferred write, so a log that is followed from another machine is written synchronously. Skipping that flush would let `FIONREAD` show a write that a crash then loses, and was rejected for that reason. Above 16 other clients nobody is told, since a log that 4,000 clients share would cost each append 4,000 recalls.

P5: the writer waits 3 s for a silent client, once. Waiting for its lease would make the result exact under partitions too, at the price of stopping a writer for a minute because of an idle reader. Instead a mount refreshes everything after each new connection, paced so that 8 million open files do not hit a restarted server at once.

## Sticky directories

`fuse_change_attributes_common` hides the sticky bit, so `fs.protected_symlinks`, `protected_regular` and `protected_fifos` had no effect. The server cannot apply them: it never follows a symlink, and the kernel strips `O_CREAT` from the OPEN of an existing file. The mount repeats both checks with its own host's sysctls, from the caller's system call. A symlink counts as the path's last component unless it is known to be an inner one, so a wrong guess denies. The sysctls are machine-wide and were off on the test machine, so the expected results come from `fs/namei.c`, and only the case of a socket was compared with a local disk.

## `O_CREAT` that loses two races

A CREATE that meets a new symlink gives `ESTALE`, and the kernel walks again, once. If the symlink went and came back during that walk, the program saw `ESTALE`. The second walk now gets the symlink that the CREATE met, which did exist during the call. A second race, on the symlink's target, is still possible. The first version kept that symlink too, although no third walk follows, and the program's retry then followed it after its removal. The mount recognizes the second walk only by its use of a kept entry, so one that another `ESTALE` caused can still leave an entry for a second.

## Examined and kept

- **Locks on directories.** `fuse_dir_operations` has no lock methods, so there is no request to forward or refuse.
- **`linkat` of a descriptor** checks `protected_hardlinks` against the cached mode. The error is explicit, and a recall after each `chmod` would slow `chmod -R`.
- **A forwarded step that a later call takes** (docs/design/mount.md). `/proc/TID/io` counts only reads and writes, and nothing else that the kernel exports marks the end of a path call.

## An append during an open with `O_TRUNC`

The failover run saw size 0 again, once in a million calls. The kernel zeroes its size a second time at the end of such an open, under the inode lock, so after another thread's append that took the lock first. The mount believed in the append's size and skipped the confirmation; the cached size was wrong in 78 of 100 such races. It now counts the size as unknown until the truncating handle is written or released. The test needs a truncation to start during the stat as well, and failed in one of three runs before the change. Until the next `stat`, the wrong cached size still reaches an append's offset and `sendfile`.

## Confirming the size instead of relying on recalls

`SEEK_END` beside a `stat` returned a size older than a finished append: the kernel discards a reply if it has applied another since it sent the request. With 18 writers, 99 of 100 offsets of appends under `flock` were wrong, since nobody was recalled.

The mount now tracks the range in which `i_size` lies. An open, a lock, a seek, a `stat` and a recall end only when the kernel has a size that the file had during the call. Growth uses NOTIFY_STORE, which the kernel never discards. Any other change uses the hidden lookup, which reuses the size already fetched. Afterwards 0 of 1,210 seeks and 0 of 100 offsets were wrong.

The first version broke `linkat` after `fstat`: a notification also makes the kernel discard the mode in the `stat`'s own reply. A change of permissions therefore takes the hidden lookup.

Raising `i_size` by 2⁴⁰ on a slow or disconnected reader would make `sendfile` ask the server. It was not built, because a seek that has just been confirmed could return that value.

## A SIGKILL for the mount and its watchdog

A thread inside a call on its own mount cannot be killed, and its descriptor table kept `/dev/fuse` open.

| Option | Result |
|---|---|
| An io_uring write to the abort file, hard-linked to a poll that the SQPOLL thread cancels at exit (d4d7c2b, removed in a3b0be7) | Linux 7.3 completes the write with `ECANCELED`, after a timeout request too. Its fault test passed only because a mount killed during writeback exited on that kernel without any fix, for a reason that was not found. |
| Calls on the mount run on a thread with its own descriptor table | Chosen. Without it the test's `stat` is still blocked after 30 s. It was not tested with FUSE over io_uring, whose rings may keep the device open. |
| The next mount aborts the connections of a process whose main thread has exited | Added for a thread blocked in a notification, which holds the device itself. It has no test. |

## Wrong data while a file grows

A program that followed a log with `sendfile`, while three mounts appended, found these faults. [shared-log.md](shared-log.md) has the later change of who is told of a size.

| Fault | Before | Cause | Change |
|---|---|---|---|
| Zeros in place of data | 12 of 11,039 calls | The kernel pads a short page, and a larger size exposes the padding before the page recall drops it | Every size is announced first. The padded page is dropped, and a short READ in progress is repeated |
| The end of the file below the size from `fstat` | 469 of 11,039 | A `stat` beside the mount's own write skipped its confirmation | It confirms, and does not trust a write whose thread has not run since its reply |
| A wrong offset for a file's only writer | 133 of 8,263 | One thread's outdated lookup restored the attributes by which another's was recognized as outdated | A forwarded reply is discarded after any write or confirmation |
| An append was missing after a create that it overlapped | Once, in the history checker | The kernel takes the size of that reply unconditionally | The reply is updated, and a refresh waits until the opener has entered another system call |

Afterwards the first three were 0 of 10,525, 0 of 10,525 and 0 of 8,196.

## An old reply during an extension

One of 15 shared-file histories on an overloaded host had a `SEEK_END` below an append that had returned. By reading: a forwarded `stat` answered its `GETATTR` from the plan just after `NOTIFY_STORE`, so the kernel took the old size. The mount raised its upper bound only after the notification, did not see that reply as a reset, and then believed that the kernel had the new size. It now raises the bound first. The test forces that order on the bookkeeping; the race itself was not reproduced.

## An extension that changed nothing

A fault check with 1.95 million calls saw one append under `flock` get an offset from an old size, just after a slow `stat`. `NOTIFY_STORE` advances `attr_version` only if it raises `i_size`. So a confirmation of a size that the kernel already had discarded no reply, an older one then lowered `i_size`, and the lock trusted the confirmation. Each extension now invalidates the attributes first. `TestOldReplyDoesNotUndoRedundantExtension` failed 3 of 3 times before that, and passes 20 of 20. That the check met this same sequence is an inference.

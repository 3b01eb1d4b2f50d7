# io_uring and Linux AIO

The search of submission queues that this entry chose has been replaced by [an annotation of each request](request-annotation.md). The correction of the file position remains.

## Problem

On Linux 6.18, two io_uring writes at offset −1 left `456` instead of `123456`, and a read of a 6-byte file returned `123456123456123`.

That kernel sends every asynchronous request on a `FOPEN_DIRECT_IO` file through `fuse_direct_IO`, which advances a copy of the offset and never the request's own. The function has four consequences:

1. io_uring stores the unchanged offset as the file position.
2. io_uring continues a short nonblocking read at the unchanged offset.
3. After a failed extending write, the kernel truncates the file to the size that it knows, which can cut off another client's append.
4. A read at or beyond the kernel's size returns 0 without a request. The refresh of sizes covers that.

The tests also showed, on every kernel, that `RWF_APPEND` was lost and that a split append could interleave.

## Wrong guess

I assumed that the development machine's Linux 7.3 had the fault, and all new tests passed there at once. So did the released binary: 7.3 advances the offset, and the probe had turned most of the new code off. On Debian's 6.18.15 in an emulator, the released binary failed 11 of the 15 checks, and the first version of the fix failed 6. One of those was serious: the last part of a large `pread` was taken for an io_uring request. Run `TestAsynchronousIO` on an affected kernel after any change to this code.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `FUSE_ASYNC_DIO` | It mends only consequence 2. The caller no longer waits, so its system call cannot be read, and the parts of an append arrive in parallel. A mount that was handed off keeps its old flags. |
| Refuse all io_uring requests | It is simple, but breaks the programs with explicit offsets, whose results were mostly right. |
| Refuse the requests whose offset equals the file position | Nearly every program starts with an explicit offset of 0, at position 0. |
| Set the position through `pidfd_getfd` before the reply | io_uring stores the position after it. See [below](#correcting-the-position). |
| Find the submission in the caller's ring | Chosen. The entry usually outlives the request, and shows its offset, size and flags. |

A request is served if its entry has an explicit offset or, when the entry has been reused, if its offset is not a position of the file. One whose entry has offset −1 is [served too](#correcting-the-position). Any other gets `EOPNOTSUPP`.

A read that may be short gets `EAGAIN` while the attempt may be nonblocking. io_uring retries 128 times, each an upcall without a server call, and then makes a blocking attempt in a worker, which it never continues. Recognizing the continuation instead is ambiguous: above 1 MiB it looks exactly like the first request.

The kernel is identified by a read at offset −1 on a private FUSE mount, with and without `O_DIRECT`. Where the position advances, reads pay nothing. Elsewhere each read system call costs one read of `/proc/TID/syscall`.

## Correcting the position

Refusing every request at offset −1 broke programs that had worked, such as a `writeFile` or `readFile` of a small file in Node.js with libuv 1.46. `kiocb_done` stores the stale offset after the reply, and nothing can delay the completion that follows.

| Option | Assessment |
|---|---|
| Keep a second position in the mount | `lseek` sends no request, so a seek back looks like the stale position. |
| Make the request end without the store | That needs a short count or an error, or `FUSE_ASYNC_DIO` and a write that does not extend the file. |
| Open without direct I/O | Reads would come from the cache. |
| Seek after the store | The program can use the position first. |
| Hold `f_pos_lock` in an `lseek(SEEK_DATA)` that the mount answers late | It takes the inode lock too. The next write can get that first, and then each waits for the other. |
| Hold `f_pos_lock` in a `readv` whose vector is on a `userfaultfd` page | Chosen. When it resumes, it stores the position that it copied at its start. |

The next io_uring request takes no lock, so it can start with the stale position. The mount executes it at the current one. A split transfer repeats the hold for each part. A read is served only in its blocking attempt, after 128 refused ones. Each request costs a thread.

An empty request makes no FUSE request, and stores the position that it started with. One that followed each write undid the correction once in 200 writes of a test, and after 412 in Node.js. The mount then cannot tell that from a seek back. So a transfer at that position gives `EIO`, unless the file is read-only and the queue has no entry that may be empty. `sendfile`, `splice` and `copy_file_range` take no lock either: see [callers-1](bugs/callers-1.md).

## Without CAP_SYS_PTRACE

All of this needs the callers' system calls, and so does a contiguous append. Refusing only full-sized appends would not do, because `writev` can be split after 256 bytes. So the mount does not start without the capability.

## Node.js

Node.js 20.9 wrote and read 2,000,000 bytes in seven ways, through io_uring with a polling thread.

| Kernel | libuv | Result |
|---|---|---|
| 6.18, first release | 1.46 | `writeFile` left 524,288 bytes, and a read stream did not end in 200 s |
| 6.18 | 1.46 | `ENOTSUP`; this libuv has no fallback |
| 6.18 | 1.48 | All right |
| 7.3 with the fault, and with the correction | 1.46 | `writeFile`, `readFile`, `appendFile` and streams are right. Of 200 `writeFile` calls at once 143 gave `ENOTSUP`, since the ring has 64 entries; of 40, some did in one run of two. |
| 7.3 without the fault | Both | All right |

The first run on 7.3 found a fault of ours: `appendFile` was refused, because a completed `writev` of many buffers was still in the queue. The mount now compares each matching entry's buffer with the request's data, and sends the whole of a split append, as it does for `write`. The same code decodes the transfers of a 32-bit process.

## Callers and entries that cannot be read

A caller outside the PID namespace was taken for an ordinary one. Its io_uring requests, `RWF_APPEND` and split appends all look like plain writes, so all its writes are refused, and its reads where the position is lost.

A request at offset −1 was taken for an identical explicit one that followed it, so that a program could repeat a refused request with its offset. The queue does not show which of the two has completed: user data need not be unique, and the index array need not be in order. Both are now refused.

## `RWF_APPEND` in a reused entry

Such an append looks like a positioned write at the kernel's size, and overwrote another client's append. Both readings have the same result if the server's size equals the offset, so the write carries that condition, and otherwise gets `EOPNOTSUPP`. A released server refuses protocol version 2, so it cannot ignore the flag.

| Which writes get the condition | Assessment |
|---|---|
| All whose entry is missing | A file's only writer could not overwrite, or write out of order. |
| Those within the tracked bounds of `i_size` | Unsound: a refresh can raise the bounds between the kernel's choice of the offset and the upcall. They are also too wide after `fallocate` or an overlapping `stat`. |
| Those within the range of `i_size` since the last resize under the inode lock | The only one built. The range is one offset unless another client resizes the file. |

An entry counts as the request's own only if its buffer has the request's data, since a later entry of the same size may have other flags. That costs one more copy of each extending write, which was not measured.

Two cases were still silent, and both appended a write that was meant for offset 3. Now they give `EOPNOTSUPP`.

- An append of the same data had replaced the entry. An offset outside the range now disproves an append.
- The entry had `RWF_NOAPPEND`, on an `O_APPEND` descriptor. Such writes now get the condition too, if the kernel has that flag. The price is that a small append with a reused entry can be refused on a log that another client writes, as a larger one always is.

**The range was wrong around an open with `O_TRUNC`.** The first of these changes made that visible: beside such opens it refused 67 of 2,400 appends whose entries were intact. With reused entries they would have been positioned writes. The range assumed that the kernel zeroes `i_size` under the inode lock, within 200 ms. But `fuse_open` does so without the lock, and `handle_truncate` again, however long it waits for the lock. The range now stays wide until the open is known to have returned, and none of 8,000 was refused.

## What remains

The kernel copies an entry at submission (`IORING_FEAT_SUBMIT_STABLE`), and nothing shows the copy. `fuse_write_flags` sends `f_flags` and the sync flags, but not `IOCB_APPEND`. `io_kiocb_update_pos` replaces offset −1 before FUSE sees it. BPF could read both from the request, but only [with a GPL-compatible license](caller-privileges.md#what-needs-a-gpl-compatible-bpf-program). So these look exactly like requests with an intact entry:

- A request at offset −1 is taken for an explicit one if its entry has been overwritten, the queue has an explicit entry for the same file, direction, offset and size, and no more requests are pending than the queue has entries. Refusing every request at the position of a ring that has wrapped would refuse offset 0 to nearly every program.
- A write whose entry was overwritten takes the flags of another entry with the same file, size and data. That changes the result only if the file was resized by another client, or by an open with `O_TRUNC`, since this mount's previous write. Refusing it would refuse every io_uring append to a shared log.

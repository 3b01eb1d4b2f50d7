# Deferring every change to an open file

## Problem

Only extensions were deferred, because truncation was the only undo. GNU `as` writes the end of its output first, and then alternates reads and overwrites; each overwrite took a flush, and so did the read after it. `tar` and `cp -a` took one for each `futimens`, `fchown`, `fchmod` and `fsetxattr`. Even `fstat` after a create took one, for an outcome whose intent was already durable.

## Options

Only the last was built.

1. **Keep the changes in memory until their flush**, and overlay them on the writer's reads. Recovery would not change. But the kernel has then not decided `ENOSPC` for a hole or `EPERM` for a chown, so errors are no longer exact.
2. **Save an undo image first**, as for large writes. Data is not ordered with the journal, so the image needs the flush that it should save.
3. **Execute at once, and undo from what the log already has.** A new file's bytes are all in the log, and its attributes fit in the mark.

## What made it harder

- **Synced is not enough.** Redo needs only the writes since the last sync of the tree. The undo needs all since the mark began, since an unlogged overwrite can destroy synced bytes. A checkpoint drops those records, so it first ends the reliance on them, and its own flush covers the changes that have relied on them.
- **Holes.** The log says nothing about a hole, and a lost write may have filled it. Recovery compares what `SEEK_DATA` finds with zeros.
- **Zeros beyond the end.** Redo counted a truncation as zeros up to the end of its block, since later writes replace them. The undo reused that code, but its history continues past unlogged payloads, so it zeroed up to 64 KiB of one. Random sequences found it: 1,000 crashes did, and a run of 150 had not.
- **An intent without its outcome.** Later changes can be on the disk: a `setxattr` would be completed after the `chmod 444` that followed it, and fail. So each intent repeats the prior mark, and the rollback precedes the completion.
- **Replay.** The size no longer shows which changes a file has. Replaying all of them again ends in the same bytes, but passes through states that are no prefix, and fails for `XATTR_CREATE`. Sequence numbers need no new field, but show no gap. Each change now gets a consecutive number, and a gap gives `EIO`.
- **The writer's own reads.** A read could see a change whose reply the crash then loses; that change is retransmitted after later reads, not replayed before them. So a read names the latest change that its client retains, and the server flushes unless that is the file's latest.
- **FUSE names a handle only for `ftruncate`.** `chmod` on a path has no `close` to flush it, so the mount reads the caller's system call, and defers only if the file has exactly one handle.

The atime is not undone. A reader changes it too, so restoring it would advance the ctime of files that lost nothing.

## Measurements

Commit 72e2a45, which also has [early creation](early-creation.md), against its parent. A quiet 32-core machine, the local cluster on journaled images, a plain mount; three alternating runs, in seconds. The tree is Go's `src/crypto`: 1,168 files, 110 directories, 16 MiB.

| Job | Local | Before | After | Mirrored, before | Mirrored, after |
|---|---|---|---|---|---|
| `as` 100 times, then `ld` | 0.23–0.36 | 2.31, 2.42, 3.02 | 1.20, 1.48, 1.46 | 3.80, 3.90, 5.01 | 1.43, 1.67, 1.62 |
| `cp -a` | 0.07–0.10 | 5.05, 4.58, 6.45 | 3.76, 4.37, 4.91 | 7.37, 7.65, 9.24 | 5.84, 7.01, 6.99 |
| `tar x` | 0.05–0.07 | 4.64, 4.38, 5.90 | 3.57, 4.72, 4.45 | 6.91, 7.51, 9.25 | 5.31, 6.62, 6.63 |
| `git clone` | 0.89–1.24 | 4.29, 4.06, 5.40 | 4.34, 5.38, 5.23 | 5.86, 6.35, 7.64 | 6.26, 6.90, 6.83 |

By medians, the assembler gains 1.7 times, and 2.4 times with a standby. `cp -a` gains 1.2 times. The gain of unmirrored `tar` is within the range of the runs, and `git clone` gains nothing.

Wrong guess: that these jobs would gain as much as their flush counts fell. `cp -a` now causes 2,887 device flushes, where its files need two each and its directories five, 2,886 in all. Those took 1.4 of its 3.4 s on a busier machine. The rest is upcalls and round trips.

## Withdrawn

Commit d873b26 has this design, and the commit "Defer only the writes that extend a file" removes it. It weakened a released promise: a call that returned survives any crash. See [bugs/core-1.md](bugs/core-1.md) and [bugs/core-2.md](bugs/core-2.md). The change numbers stay, since they also show a gap in a replay of extensions.

# Hot files and directories

In 06d6d31 most calls on one file held its lock across their flush, so it took one call for each flush. 1,000 lockers took 420 shared locks a second, against 5,800 with
a file each. [recovery.md](../docs/design/recovery.md#hot-files) describes the result.

Three alternating runs on 10 vCPUs, beside other benchmarks as in [publish.md](publish.md), with 1,000 lockers on 20 mounts. Median (range).

| Locks and unlocks a second | 06d6d31 | Now |
|---|--:|--:|
| `LOCK_SH` | 247 (209–247) | 5,247 (4,328–5,936) |
| `LOCK_EX` | 153 (136–172) | 452 (341–474) |

One run on four shared CPUs, with a disk on which a create and an unlink take 3.6 ms together. Its figures of 06d6d31 are from an earlier run.

| A second | 06d6d31 | Now | Log flushes for each, now |
|---|--:|--:|--:|
| 1,000 lockers: `LOCK_SH` and unlock | 424 | 4,514 | 0.03 |
| `LOCK_EX` and unlock | 279 | 629 | 1.0 |
| An `O_EXCL` lock file, retried every 100 ms | 21 | 49 | |
| Create and unlink: with the listers in that directory ÷ elsewhere | 0.93 with 10 mounts, 0.29 with 100 | 0.95 with 20 | |

An exclusive lock now costs its one flush and the holder's round trips, and so misses the target of 1,500 on that disk.

## Shared locks

A change is applied before its flush. A later grant follows it in the log. A failed attempt or a test logs nothing, but has seen the change, and after a crash a third client
could take the lock first. So those flush the file's latest change too. A failed `flock` used to log an unlock if its client held any lock, and now only if its owner holds this one.

## The handover of an exclusive lock

It took the unlock's flush, a round trip to the woken waiter, and the grant's flush.

| Option | Verdict |
|---|---|
| The unlock logs a tentative grant | After a crash nobody knows whether the waiter was told, or had been interrupted |
| A wait has a slot, and is the request | A new call, and a mount has more waiters than slots |
| The unlock delays its flush until the woken waiter asks | One flush, but the round trip stays |
| **Wake the next waiter one handover early, and park its request** | Chosen. One flush and no round trip, through the waiter's own slot, with mounts of 06d6d31 too |

A parked request cannot be interrupted, so it waits for at most 20 ms. A holder that takes longer costs its successor one more attempt, and not its rank. The successor is
not in the deadlock graph meanwhile. So only a waiter that has just lost to another is woken early, which the kernel would have woken too.

## Listings

A change holds its directory's `Parent` lock across the flush, and a listing excluded that. It needs to exclude only the system call, since the intent is durable by then. A
second lock now covers that part. A `mkdir` runs before its flush, and so keeps that lock until then.

## The stamps of one directory

With 4,000 mounts that created and renamed in one directory, 1,237 goroutines waited for the mutex of its stamps. Its holder was in `utimensat`, which waits for the kernel's lock of the directory behind the other changes' system calls.

| Option | Verdict |
|---|---|
| Only the last running change sets the mtime | No. A sync and a crash in between could leave the kernel's time in place of an acknowledged one |
| **Choose the stamp under the mutex, and share the `utimensat` outside it** | Chosen. Each change still returns only after one that began after its own system call |

[commit-targets.md](commit-targets.md#why-16-cpus-were-not-busy) has the rates. In the same run, each write to a file with 4,000 writers spent 2.4 ms listing them, only to find that they are too many to refresh. The search now stops at that limit.

## Appends beside idle readers

Not changed. `FIONREAD`, `sendfile` and `copy_file_range` use the kernel's size without a request, so a mount cannot tell when its reader next uses the file. A recall that is
sent only once would let those end early ([shared-log.md](shared-log.md)). While every answer is exact, an append waits for one round trip to each reader's mount, in parallel.

## Why `fstat` is slow in `git clone`

git calls `fstat` between its `write` and its `close`, for the index. No reply shows a write that is not durable, so that `fstat` waits for the flush that the `close` would have
made. gcc calls it on files that it only reads. Nothing is lost, and so nothing was changed. Medians of 300 files, in µs, on a busy machine:

| After a `write` | `fstat` | `close` | Sum |
|---|--:|--:|--:|
| Without `fstat` | | 427 | 427 |
| With it | 443 | 51 | 494 |

A second `fstat` took 162 µs.

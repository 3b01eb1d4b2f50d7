# One mechanism for recalls

## Problem

Page recall, size refresh, release draining and page ownership each had a timeout, a concurrency and a retry rule of their own. Scripts that paused or killed mounts showed the result. The right column is one run of each script on five shared CPUs.

| Situation | Before | After |
|---|---|---|
| A reader of a log pauses | One thread for each missed recall, and a crash | 12 threads and 36 MiB after 5,983 appends |
| `cp` onto a binary that runs on a paused mount | It succeeds, and the job gets SIGSEGV | `ETXTBSY` |
| Ten paused mounts run a binary | 3 s each under the inode lock; unrelated calls fail | `ETXTBSY` after 3.0 s; 0 of 648 unrelated calls fail |
| The owner of an SQLite index dies | A healthy mount's volume fails for 15 s | 0 of 614 unrelated calls fail |

The changes were measured together only.

## Decisions

**A recall belongs to the session, not to the call.** It lasts until it is acknowledged, and every new connection gets it. Timeouts count from the recall and from the client's last frame, so waiting only once needs no flag that could be left set.

**One recall in flight and one queued.** Joining the one in flight would be wrong: the client may have handled it before the later change.

**Find the conflict under the locks, and recall without them.** Recalling before the locks, as page recall did, lets a user without permission drop other clients' pages, and misses a file that is named by a path. Recalling under them, as `ETXTBSY` did, blocks the answer. So a mutation checks its permission, finds the conflict, gives up its locks and its slot, recalls, and starts again. A write without a conflict no longer takes the pages lock. One with a conflict keeps that lock until it ends, or faults on other clients could starve it.

**Executions are logged.** After a restart the server does not know an absent client's holds. These options were compared by reasoning, and only the last was built:

| Option | Fault |
|---|---|
| Wait a few seconds for reassertions, then proceed | A paused client's job still crashes |
| Refuse to write any old executable while a session is absent | One dead workstation stops every linker for a whole lease |
| Log each session's first execution of a file | One flush, at most once in 10 s for each client and binary |

The record is a lock record with a family of its own, on a range beyond every offset. A new kind of record would have stopped a standby of the first release, which by its source keeps this one as a lock that conflicts with nothing.

**Writers of programs are logged too.** At first no open for writing was logged, since builds make too many; an exec could overtake the writer's reassertion, and only the writer's next write failed. The simulation showed that in 4 of 32 seeds, and the exec runs an incomplete file. Asking every absent session would let one dead workstation stop all execs for a lease. So a writer is logged only if its file has an execute permission. A create or a truncation needs no further record, since its outcome has the mode and the access. A `chmod` or an ACL that makes a file executable first logs whoever may have it open, including every absent session if the file predates the restart. Only a plain open of an existing program costs a flush.

**A silent page owner is waited for until it has been silent for 12 s.** Failing at the end of the page lease (4 s) would turn an ordinary pause into errors. Direct reads now fail too; they used to return data without the owner's stores.

**Clean pages end with their lease.** Refusing writes until a silent reader's session ends would let any dead workstation block a shared file for 60 s. A mount process that is stopped or dead cannot drop pages, and an independent check saw `sendfile` and loads return old data there, after a kill for ever. The mount therefore keeps the IDs of its nodes with pages in a memfd, and renews a timerfd every second. Its watchdog inherits both and the FUSE device, and drops the pages when the timer expires or the mount dies. Having the next mount do it was rejected, since a notification needs the old connection's descriptor. Nothing helps a machine that is paused as a whole: its programs can run before the watchdog does.

**A waiting call gives up its client's slot.** A mutation left the server's slot while it waited, but its client could not reuse that slot, so 64 `LOCK_NB` pollers stalled a mount's other mutations for 3 s, and writers to a dead owner's files for 12 s. Only the last option was built:

| Option | Fault |
|---|---|
| A limit on the slots for one file | One silent client can hold many files |
| More slots | Checkpoints of the first release have 64, and any number can be used up |
| Refuse at once, and let the client poll | Each poll starts a new recall, so a slow holder is never seen to answer |
| After 100 ms, fence the slot and let the wait continue outside it | A second round trip for calls that were already slow |

With 100 pollers on a paused holder's lock, the longest write of an unrelated file took 96 ms.

**The server says which recalls are overdue.** A resumed mount answered waiting upcalls while it was still working through its recalls, so a program could read a new flag and then an old page or size: 3 of 3 runs with 200 files. The client cannot tell from a recall's age whether anyone has proceeded without it, since a client that is already silent is not waited for at all. Waiting for every pending recall would slow all calls beside a hot file. Calls on other files wait too, because the lock or flag is usually another file, but only for 2 s, or one stuck file would stall the mount.

## A hundred mounts

`TestHotFilesWithSilentClients` found three faults that no smaller test had. Each row is one run of 100 mounts on six shared CPUs, and includes the rows above it.

| Change | Until every client has had the lock | p99 on other files, without and with faults |
|---|---|---|
| None | | An exec on a healthy client gave `ETXTBSY` |
| An open that finds a conflict takes no hold until the conflict has ended | 48 s | 53 ms, 2,929 ms |
| An unlock wakes one of the waiters that exclude each other, and the next after 100 ms; in the same run, a refresh carries the size | 13 s | 35 ms, 467 ms |
| A wait for another client is no stall | 9 s | 35 ms, 27 ms |

The last peak came 6 s after each fault and did not shrink on ten CPUs. Every mount with a call older than a second scanned all the host's threads for queued system calls.

## Replies that overtook a missed refresh

A review of the barrier found three gaps. The first two have tests that failed before the change; the third was found by reading.

| Gap | Change |
|---|---|
| Page reads, `copy_file_range`, `readlink` and `listxattr` did not wait for overdue recalls | They wait. A page read has locked pages that a recall may need, so the recalls skip those, and the read is repeated afterwards. |
| A restarted server told nobody of a resize before the reader's reassertion. The reader caught up at ten files a second. | The server records such files, and sends an overdue refresh at the reassertion, for which the barrier also waits. The existing wait for unknown pages now lasts until a reader has reasserted. |
| Each recall that preceded the Welcome had its own goroutine, so a reply could overtake an overdue notice | They are queued in order, directly after the Welcome. |

Recalling every resized file from every unknown session would cost 4,000 recalls for each file during a reconnection storm. Making every resize wait for every session would delay all logs by the 2 s in which an idle client redials.

## Refreshes that were lost with the server

An independent check cut the power during an append. The restarted server answered the retransmission from its reply table, and a reader's `sendfile` kept the old size. The set above had only the resizes of the current process. Moves of directories, and refreshes owed to a silent client, were lost in the same way. Only the last option was built:

| Option | Fault |
|---|---|
| Refresh at each retransmission | A call that stopped waiting for a silent client is not retransmitted |
| Refresh or compare every reasserted file | 8 million calls, or a million cold inodes |
| Refresh the files that recovery finds in the log | A checkpoint drops them, and a standby has applied them long before |
| Log a file before a change that another session may need | One flush for the first such change, and none while changes are less than 10 s apart |

The record is a lock record, as for executions, so checkpoints and standbys have it without a new format. It ends 10 to 20 s after the last change, once all holds are known and all its refreshes are acknowledged. A reassertion costs one map lookup for each hold. The first data change after a restart, retransmitted or not, refreshes the known holders again and waits for them, as does a retransmitted rename. A client that holds a directory now also delays its answers until it has reasserted.

Three cases need no record, by reasoning. A client drops all pages when it loses its connection. No other client can see a large write that is undone, or a deferred change that is rolled back. A replayed change logged its file at its first execution, and the refresh waits for the replay. If the writer is absent, that takes 23 s, which exceeds the 20 s for an overdue recall, so a call now waits at least 2 s after its own reply before it fails.

With 40 files and a paused reader, tests of a power loss, two restarts, a failover and a switch each failed before the change, as did one with a moved working directory.

## A machine that resumes as a whole

With the mount and its watchdog stopped, and after another client's append had returned, `sendfile`, `copy_file_range` and `FIONREAD` all used the old size on Linux 7.3. In 6.12's source each reads `i_size` before any FUSE request, and `fuse_splice_read` ignores `FOPEN_DIRECT_IO`. A patch has been posted that makes it use `copy_splice_read` there, which would fix `sendfile` without a change here.

| Way to force a request | Result |
|---|---|
| `O_DIRECT` on the descriptor | `sendfile` waited and was exact (`do_splice_read`). The mount could set it only after the open has returned, and the program would see it. |
| A fanotify `FAN_ACCESS_PERM` mark on each open file | `sendfile` and `copy_file_range` at the end of the file each raised an event. The latter has already shortened its count, so it could only be failed. But every `read` raises one too, which opens and closes the file for the listener: a `pread` took 171–238 µs instead of 44–47 µs, in three alternating runs with a listener in Python. Mappings and `FIONREAD` raise none. Not built. |
| A huge `i_size` | See [shared-log.md](shared-log.md). |

## Wrong guesses

- A client that resumed after a long pause would fail its waiters at once, because its recall was already older than the timeout. The first frame after a silence therefore restarts the timeouts.
- Reasserting a writer took the inode lock, to order it with a `chmod`. That made a client's answers to recalls wait for any long write.
- A client read the replies to its replays by itself, and dropped the recalls among them. All later recalls of those files queued behind the lost ones. The first fix was in the client, which left released mounts with the fault; the server now withholds recalls until the replay has ended.
- The pages lock was assumed to precede nothing that a recall needs. But a kernel writes no page back during a truncation, so an owner's truncation deadlocked for 20 s with another client's fault.
- Preparing a mutation was assumed to change nothing. A large write in place does, so it checks for conflicts first.
- The failover test expected a binary to be writable as soon as its process had exited on a resumed mount. The mount had not reconnected yet, and `ETXTBSY` was right.

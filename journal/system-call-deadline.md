# Bounding a system call, not a request

## Problem

P5 gives a call 30 s from its own start. The timeout was 25 s for each request to the server. The independent check saw 31.6 s when a 4.8 s partition was followed 2 s later by a long one. A system call makes several requests, and before its first it can wait for a kernel lock behind other calls, which the mount does not see.

`test/fault/repeatedoutage_test.go` reproduced four forms of it, with a round trip of 200 ms so that the gap between two outages ends a known number of requests:

| Test | Before | After |
|---|---|---|
| A later request of the same call meets a second outage | over 30 s | 24.4 to 28.5 s for all four |
| The call was queued in the kernel through the first outage | over 30 s | |
| An old call is queued behind a new one that holds the lock | over 30 s | |
| Seven outages of 4 s, none of which times a request out | 54.5 s | |

The first three took 33 to 35 s. The machine's load average was about 200 in the two "after" runs.

## Options

| Option | Why not |
|---|---|
| A shorter timeout | Outages add up without bound, as the last test shows. |
| A budget of stalled time for the volume, reset by a healthy interval | It cannot tell a queued call from a new one. The power-loss test has 1 to 2 s outages with 0 to 200 ms between them for minutes, and no call may fail. Reasoned, not built. |
| A request inherits the start of the lock holder that ended just before it | Under steady contention the chain never ends. Not built. |
| A marker in each inode's lock queue (NOTIFY_INVAL_ENTRY takes `i_rwsem`) | It misses the rename mutex, the file position lock and lookups in progress. Not built. |
| A tracepoint on system call entry | Exact, but it slows every system call on the machine. |
| Look for the blocked threads in `/proc`, only while the server stalls | Chosen. |

## Design

A request that is unanswered for 1 s is a stall. From then on the mount records each thread that has a request in progress, and every 4 s each thread in uninterruptible sleep whose descriptor or path starts on the volume. A new record gets the earliest start that is possible. [hard-mounts.md](hard-mounts.md) has since refined this rule: the client timed **every** request out 25 s after the oldest record's start, since a new call may hold the lock that an old one waits for.

- A mutation's deadline travels with it, so an expiry may move later but never earlier. A request that is sent while a call is overdue gets 2 s.
- A record ends when the thread's registers or its count of reads and writes (`/proc/TID/io`) change. A loop of identical calls changes neither, so the ninth request of one kind on one node also counts as a new call. A single call that follows more than eight symlinks in one directory between two outages would restart its clock.
- Without a stall, the cost is one map update before and after each upcall.

## The invariant

Once each call had its own wait, five bugs in a row let a call exceed 30 s. The first three got a special case each. The last two ([ci-31](bugs/ci-31.md), [outages-10](bugs/outages-10.md)) showed that the rule was right and its input was not. Whatever a call waits for ends with some request, and every request expires 27.5 s after the oldest call's start. So one condition is enough: the oldest start is not after that of any call in progress. It failed in three ways.

| Gap | Now |
|---|---|
| A record was removed unless its thread was seen to wait | It is removed on evidence: the thread has exited, sleeps outside FUSE, waits for a file lock, or has spent 20 ms in user space. This alone caused both bugs |
| A request got its expiry before a scan had found an older call, and an expiry never moves earlier | Calls that are not found or not inspected count, at an age of at most 12 s, which fails nothing. From reading |
| A queued `msync`, `mmap`, copy or rename did not count unless its first argument named the volume | Each of its descriptors, paths and mappings counts. From reading |

| Option | Why it lost |
|---|---|
| Inspect half a second after each tick | It makes the race rare, and a loaded machine brings it back |
| Remove a record after two inspections without a wait | A process that computes after its timeout would stay the oldest until 28 s, and fail the others |
| Count every thread in uninterruptible sleep | A thread that hangs on another file system would fail this volume's calls every 30 s |
| Fail all calls together, every 25 s | It needs no `/proc`, but a call would get 12 s on average |

## Wrong guesses

- Scanning all threads each second was expected to cost 10 µs a thread. It took 63 to 104 ms for 840 threads. It now runs every 4 s, beside the once-a-second check and not inside it.
- Failing all calls at once while one is overdue would bound outages of 1 to 2 s too. But writers that queue for an absent page owner become overdue on a healthy server, and would have failed other files' calls. It was dropped before it ran: a server that answers each request within 2 s counts as slow. For the same reason the server now ends that wait at the mutation's deadline.
- The independent check saw calls fail after a 12 s outage, once, at a load average of 650. The times fit this cause, which was not reproduced: a scan that an earlier short stall had started was still running, so new calls were dated back 12 s. After 5 s without a stall, a pending scan no longer does that.
- Two runs of the hung-disk test failed during this work. The first run's message was not kept. The second's cause was the new test, whose threads had unshared the descriptor table and so kept the other test's image mounted.

## What remains

A call that transfers data for more than 25 s after a stall is ended by the next stall of 2 s, with a short count if it had transferred some. Callers outside the mount's PID namespace have only the timeout of each request.

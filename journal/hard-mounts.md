# Hard mounts, and a wait for each call

## Problem

An outage of over 25 s spoiled jobs that exited with 0 ([outage-1](bugs/outage-1.md)). There were two causes:

1. Any error within 30 s, which P5 requires, is taken for "absent" by search paths and texture loaders. Only waiting helps.
2. One timeout made every later call fail at once, and every request expired 25 s after the *oldest* call's start. A 40 s reboot failed calls that 15 s of waiting would have saved.

## A wait for each call

The kernel queues callers behind locks that the mount cannot see, so a request's timeout must depend on others ([system-call-deadline.md](system-call-deadline.md)).

| Option | Result |
|---|---|
| Only remove the failing at once | 140 queued calls take 2 s each. The injected bug "queued calls wait in turn" is this |
| Expire all requests with the oldest *queued* call | One queue anywhere fails every call at 25 s. Not built |
| Find each lock's holder | Neither `/proc` nor a permitted BPF hook shows the owner of a shared `i_rwsem`. Not built |
| Expire a request with its own thread's call, and all of them only if an old call is still there 2.5 s later | Chosen |

Locks are granted in order, so the holder is nearly always at least as old as its waiters, and a queue drains by its members' own timeouts. The exception is a call that moves from one queue to the tail of another. In `TestUnreachableServer` that is the renames, which pass the rename mutex and then wait for a directory behind later waves.

The longest of that test's 288 calls, on four CPUs:

| Version | Dead server | Hung disk with cuts |
|---|---|---|
| Overdue calls get 2 s more on a live connection, and the limit for all is 28 s (race detector, load average near 500) | 27.6 s | 29.4 s |
| No such 2 s, and 27.5 s (no race detector, load average falling from 500) | 27.2 s | 27.0 s |

The first left too little of the 30 s. Its 2 s were for a call that had queued behind a slow one, but that call has had its wait. 27 s would race with the once-a-second inspection that notices the end of the oldest call.

What the failing at once had been hiding:

- **Background requests** (refreshes, repeated unlocks, the second request of a `close`) relied on it. A request without a thread still fails at once, but only while the server is silent. Every request that can be a system call's first now names its thread.
- **Page faults** had no record, since each waiter for a locked page failed at once. They now have one, which limits only themselves. A fault after a failed system call looks like that call to BPF, so a READ of an old call reads `/proc` again.
- **A later reply can overtake an abandoned call's.** So the first reply after an abandoned rename refreshes the directories, and a deferrable write waits for an abandoned write to its file, without whose reply it could not be replayed.

## Hard mounts

| Option | Result |
|---|---|
| Send an infinite deadline | A killed process could never leave, since its mutation might run at any time |
| Repeat the call after each `ETIMEDOUT` | The outcome is unknown, so it needs the abandoned call's reply anyway, and logs and recalls a failure each time |
| Keep the expiry 25 s ahead while the thread lives | Chosen. Pings, "late" replies and retransmissions already move deadlines, so no server changes |

- **Signals.** One goroutine reads the pending signals of all waiting threads twice a second; with io_uring the kernel can lose an INTERRUPT. A read or an unsent mutation ends then. A sent one stops moving its deadline, and ends after it. The kernel repeats a failed page read three times, so just after a kill the first check comes after 5 ms. A dying process closes its files after it has taken its SIGKILL; `PF_SIGNALED` together with the signal in `ShdPnd` tells that from an `exit`, whose `close` must wait.
- **Wrong guess:** at first each call polled from its own timer. With 3,600 blocked threads that is 7,200 goroutines a second, each reading `/proc` and taking the client's lock. `TestThousandsOfBlockedThreadsFailNoCall` then timed out 3,318 calls once, on a saturated machine. Its log shows the timers being served at only 500 to 1,100 a second, which fits a starved receiver. That is not confirmed: on one CPU beside two and seven busy loops, both versions passed.
- **A killed writer does not fail its descriptor.** It repeats nothing, and `make` shares one log descriptor among its jobs.
- **Writeback and repeated unlocks keep their timeout.** Their senders repeat them anyway, and a page drop or an upgrade waits for their return.
- **Another client's absence** makes the server give `ETIMEDOUT`. A hard mount repeats the call if the reply shows no effect. Otherwise the first workstation to return from a partition would get `SIGBUS` from the second.
- **The mount's own timeouts** (size confirmations, overdue recalls) break deadlocks, so they stay, but count only time without a stalled call.

### Beyond the lease

A new session has no reply table, so a mutation that was sent must give `EIO`. To make that rare, a hard mount holds mutations back from a connection that has a stalled call and has been silent for 3 s. Keeping ended sessions' replies would remove the case, but needs a new stored format and new servers.

Waiting made one silent failure likely that `SIGBUS` had mostly prevented: the session ends, another client overwrites a running program since nothing gives `ETXTBSY`, and the process resumes in the new code. The client now remembers each program's size and mtime, and checks them after page reads until the new session has the hold. The page version would not do, since it changes at each restart. A `touch` of a running program followed by a lost session gives a needless `SIGBUS`.

Keeping a program's pages for the whole lease would spare it the pause. An eviction waits only for the page lease, so that needs a server change. Not built.

### Upgrades

The option travels as a flag of the successor, which a release without hard mounts refuses, so a downgrade cannot silently make a mount soft. A handler that waits cannot be handed over: it may be between two requests. The upgrade gives up after 40 s and the mount goes on.

## The lease

It is a key of the volume in the signed map, read at each tick. Three things would have broken it in a mixed cluster:

- Mounts of 06d6d31 refuse a map with an unknown key, so the line starts with `#+ `.
- Its commands send the whole map back without the key, so the authority keeps an omitted option.
- A client pings six times a lease and learns it only in `Welcome`. After a change from 15 min to 1 min it would expire between two pings. So `Welcome` names at most 60 s, and the least lease is 30 s.

The expiry compared the idle ticks for equality, which a lowered lease would have skipped for ever.

## TLS keys

Go's `crypto/tls` answers a key update but never starts one, and has no call for it. RFC 8446's 2^24.5 records are full ones: the bound is on AES blocks. Counting bytes on the wire covers small records too, since each has 22 bytes of overhead, and `TCP_INFO` already gives both directions once a second at no cost to a call.

An ordinary reconnection drops every page of the volume. So the client dials first, pings, closes, and keeps the pages for the rest of their lease. If the server accepts no new connection, it goes on with the old one up to twice the limit, and then closes it.

## Results

| Check | Default mount | Hard |
|---|---|---|
| A running program, 35 s pause | `SIGBUS` | Exits with 0 |
| Python and bash, 35 s pause, with and without `nelfs run` | The wrong module | Right |
| The same two against a server of 06d6d31 | Not run | Right |
| A fatal signal to 32 processes in 16 kinds of call, the server down | Not run | The slowest exited after 0.50 s |
| Blender, 120 s pause | 18 of 28 frames wrong (at 06d6d31) | 0 of 28 |
| All three, 10 minutes in which every packet is dropped | Not run | Right |

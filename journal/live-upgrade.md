# Upgrading a mount, and mounting through mount(8)

## Problem

A workstation with a three-day render cannot unmount. The kernel's half of a mount survives as long as somebody has its
`/dev/fuse` descriptor; the other half is the node and handle IDs that the kernel knows, and a session whose locks and
holds end when another instance connects.

## Which process serves

Only the chosen option was built.

| Option | Why not |
|---|---|
| `execve` in place, which keeps the PID | A new binary that crashes takes the mount with it. The pause includes its start. `execve` waits for every thread, and one that invalidates a dirty page waits for a writeback that nobody would answer |
| A small supervisor that keeps the PID | It is never upgraded, and `kill -STOP` on the PID would no longer pause the mount |
| **A second process, with a commit** | Chosen. The PID changes, which systemd can be told |

The successor changes nothing outside itself before the commit, so the predecessor's only failure path is to kill it and
resume. It starts its watchdog after the commit: an earlier one would abort the connections when the successor is killed.

## Draining

"Stop reading and wait" deadlocks, because a handler can wait for a later request: a WRITE for the READ that faults its
caller's buffer in, that READ for a writeback, a lock conflict for a RELEASE. So requests have three levels, and a closed
gate admits one while a handler of a lower level runs. The count then falls to zero even under constant page faults.
Dependencies outside that order (another volume, another client that is upgrading too) end in a timeout of 100 ms. The
gate then opens until the handlers that were running have ended, and closes for twice as long. A dead server therefore
costs the other volumes one short pause and not a 25 s one.

Lock waits never end by themselves. They are interrupted, and the request is run again from its start by whichever
process serves next. Returning `EINTR` to the kernel would not do: it turns that into `ERESTARTSYS`, which reaches a
program that has no signal pending. The gate's interrupt can hide a real one, so a repeated wait polls its caller's state.

Requests that were read and parked travel with the state. `FUSE_NOTIFY_RESEND` would requeue them, but needs Linux 6.9
and does not cover io_uring.

## What is carried

A system call spans several upcalls, and the kernel does not show where it ends, so draining handlers does not drain calls.
Each thread's split write, prediction and rename lookups are carried; its plan is only a shortcut and is dropped.

The session continues as one more connection of the same instance, so the server needed no change: holds are reasserted
and pages dropped as after any reconnection. The first idea was to flush retained writes and refuse during an outage.
Carrying both takes twenty lines, keeps `fsync` out of the pause, and lets a fleet upgrade while one of 60 servers is down.

The format is gob over explicit records. Serializing the live structures by reflection would have been shorter, and would
have made every renamed field a silent loss. Two tests guard it: one lists every field of the live structures with what
happens to it, and one pins the records' names.

Removing one part of the import at a time, to see whether the tests notice:

| Left out | Result |
|---|---|
| Split writes | The load test finds a wrong record |
| Holds | A running binary can be overwritten |
| The lock table | A close no longer unlocks |
| Abandoned calls | The timed-out call is never settled |
| Retained writes | **Passed at first**: the log was flushed before the power cut. The test now stops the server right after its last write, and fails |
| The successor's page drop | **Passes**: the predecessor's own drop, begun when it disconnects, finished in that run. The successor's is for a predecessor that exits first, which no test forces |

## io_uring

From `fs/fuse/dev_uring.c`: an entry cannot be unregistered; one that is submitted when its process exits can fail a
request with `ECANCELED`; and a connection cannot go back to `/dev/fuse`. But an entry that user space holds is only two
addresses, which the kernel uses in whichever process commits it, and with no free entry requests wait in a backlog.

| Option | |
|---|---|
| Kick each entry and never commit | Leaks an unanswered request per entry and upgrade, and parked real requests still need their entries |
| The predecessor stays to relay replies | A lock wait would keep it for days |
| **Collect all entries, and map them at the same addresses in the successor** | Chosen. It passed the load test at its first run |

Entries are allocated from 2^45 up, where a new process has nothing. Left to `mmap`, they would lie in the terabyte in
which the successor's own mappings are placed at random.

## Pause

The longest `fstat` across an upgrade, median (and longest) of 11. The machine had 32 virtual CPUs and was never quiet.

| CPUs used, load average | 16, 35 to 50 | 16, about 100 | 16, about 110 | 8, about 260 |
|---|---|---|---|---|
| 2 volumes, 1 open file | 18 ms (34) | 50 ms (97) | 42 ms (65) | 57 ms (88) |
| 2 volumes, 15,000 open files | 223 ms (327) | 353 ms (437) | 254 ms (346) | 349 ms (527) |
| 60 volumes, 1 open file | | 252 ms (357) | 554 ms (751) | 283 ms (350) |

It includes a TLS handshake for each volume. Nothing was tuned.

Under the load test, 3 of 80 handoffs took 4.5 to 4.9 s instead of about 0.1. A write was waiting out the page lease of a
connection that the previous upgrade had closed. Repeating the recall on the session's next connection made that 20 s, in 2
of 120: the server dropped a recall that preceded its Welcome, and then waited for the answer. With that recall sent after
the Welcome, the longest of 120 was 0.58 s. Any reconnection could have met either wait.

The mount's own system calls, with which a `stat` refreshes the kernel's size, are admitted while any handler runs. The two
runs that compared this were too noisy to show a gain.

## mount(8), systemd and autofs

The test kernel has no autofs, and the tests start no systemd. Both were therefore tried by hand, with the .deb in an emulated
Debian 12 (Linux 6.1, systemd 252, autofs 5.1.8). Each of these had passed every test before:

- **`systemctl stop` after an upgrade killed the mount and left it behind.** systemd does not wait for a main process
  that was not its child when `MAINPID=` arrived. The successor now starts with `CLONE_PARENT`.
- **A boot hung before `local-fs.target`.** mount(8) records no options for a helper, and the helper recorded `_netdev` just
  after mounting. Our reading: systemd classed the mount as local in between, and never looked at that target's job again
  once the dependency had gone. Recording the option first, for the volumes too, ended the hang. That is why the process
  writes libmount's table itself; it first ran `mount --fake`.
- **The processes lived in `autofs.service`'s control group**, which a restart of that service kills. They now get a scope.
- **A wildcard key for a missing directory, mounted while the server was slow, gave `EIO` for good.** Its root had answered
  with mode 0. Failing its `stat` instead kept the automounter from ever expiring it, so it now looks like a removed directory.

`umount` of a tmpfs with mounts below it is always busy, hence `umount.nelfs`. It asks each volume with `MNT_EXPIRE`, which
reports `EBUSY` without unmounting, so that one busy volume leaves all in place.

Sessions were named by host and mountpoint. After `umount --lazy` and a new mount, two live processes would have ended each
other's sessions in turn. The name now includes the lowest free index of an abstract socket, which a crash frees.

A subdirectory is resolved at the first call and not at the mount, which must not need a server. Prefixing every path instead
would check each caller against the parents, but follows the name rather than the directory, and an open handle needs the node anyway.

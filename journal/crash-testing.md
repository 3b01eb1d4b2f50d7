# Crash testing

Killing a loaded server at random hits the long steps, mostly the flush, and rarely the microseconds
between two system calls. [docs/design/crash-testing.md](../docs/design/crash-testing.md) describes what was built
instead. This entry has the choices, and the bugs that each method found.

## Options

| Question | Options | Choice |
|---|---|---|
| The disk | A model of the file system; a recording block device; real images and the shutdown ioctl | Real images. Most bugs below were wrong beliefs about ext4 and XFS, which a model would have shared. This kernel has no NBD or ublk, and a FUSE-backed image served by the test itself can hang the test's exit. |
| The crash | SIGKILL of a child; errors from every later step, in one process | One process. A trial costs about 60 ms of CPU, a fifth of it in mounts. Real kills are covered by the fault tests. |
| The oracle | A model of each operation; the same server without a crash | The same server. The differential test already compares that with a local disk. Because the checks use only the protocol and the export, they ran unchanged when redo replaced the first design. |
| The reply table | Retransmit; retransmit with an expired deadline | Expired. A plain retransmission of a forgotten chmod looks like a remembered one. |

## Bugs in the first design (flush the intent, fsync the inode)

| Bug | Found by |
|---|---|
| chmod with an ACL: the mode was durable and the mask was not, and the advanced ctime passed for "applied" | Reading; the concurrent test |
| XFS: a new file without the ACL that it inherits | Reading; the concurrent test |
| truncate, and an overwrite, with the old mtime or setuid bit | Reading; the concurrent test |
| XFS commits the ctime of a setxattr before the attribute | Reading only |
| A torn append to an append-only file kept its zeros | Reading; every mode at every step |
| The reaper freed a new `O_TMPFILE` before its first hold, and after a failed flush | Every mode at every step; `-depth 2` |
| An old intent ran again after a fallback to the older checkpoint | Reading |
| Calls that waited for log space hung after a failure | Reading |
| After a real write error ext4 fails reads of those pages, so the server never restarted | The failing device |

The main wrong guess was that a system call is one journal transaction. 5,000 trials at step
boundaries could not show otherwise. With an `fsync` loop beside 60 concurrent calls, each of four
seeds failed within 40 power losses.

## Bugs in redo

| Bug | Found by |
|---|---|
| XFS: truncate to 5,000, write at 500,000, write back that page, and bytes 5,000 to 8,191 are the old ones | Reading; random sequences |
| File capabilities survived a write | Reading; random sequences |
| A directory's mtime went back after a failed whiteout (ext4) or an exchange (XFS) | Random sequences |
| A whiteout took the `st_ino` of a file that redo had created again | Random sequences |
| An unfinished mknod took the `st_ino` of an unfinished create | Reading |
| A failed rename left a hidden link on a file with a name | Reading |

The review assumed that XFS generations are random, and so missed that XFS issues the IDs of lost
files again. That was found elsewhere; the sequences now check for it.

Two weaknesses are known from reading, and were not reproduced. An orphan is freed just before that is
logged, so a change that took its inode or blocks can precede the record; redo then needs one more
free inode, or the reserve file's space. On XFS, a security label is committed after the name of a new
directory, symlink or device, as an ACL is, and recovery does not inspect it.

## What the injected bugs showed about the tests

- With the background flush off, a single mutation's outcome was never durable, so the scenarios
  rarely reached redo at all. A crash point after a later flush fixed that.
- The random mix often synced (`fallocate`, `O_TMPFILE`), so chains were short, and redo tended to get
  the same inode numbers again. Three quarters of the calls now avoid syncs, and the test occupies
  inodes during recovery.
- A failure with a bug compiled in proves nothing unless the test passes without it. One round of
  "detections" was a mistake in the harness, and two more were real bugs on main. That round was repeated.
- Three bugs took random runs minutes or were missed, and got a test each. The one for the truncation
  passed at first with its bug, probably because XFS flushes a truncated file when it is next closed.
  With `ftruncate`, whose own close comes first, it fails.
- Two bugs in redo ran for ten minutes undetected, and deferred changes were suspected of hiding them.
  The cause was `-run=RandomSequences`, which had come to match the failover test too. That one runs
  first, never runs a primary's redo, and used up the timeout.

## False alarms

- `getdents` returns early when a signal is pending, and Go sends many. A short listing is not the end.
- The process outlives its simulated power loss, and reported the dead disk's EIO to clients. The
  injector now cuts the connections first.
- A log flush can run on a thread that has a user's credentials, so hooks use another goroutine.
- Many subtests once failed together with "still attached to a loop device". The server leaks no
  descriptor: none was open at any unmount of a later run. But a child has a copy of all descriptors
  between `fork` and `execve`, and each mount of an image forks. Delaying one `execve` for 13 s with a
  file lease gave the same error, so an unmount now waits for such children. That the original
  failure had this cause, through a stalled disk, is an inference.

## A two-minute hang of the scripted client

`TestCrashAtEveryStep -depth 2` twice ended with a call that got no reply. A loop of unlinks beside another client's lookups and releases hung all 24 machines within 100 rounds. The server answers a control call on the reading goroutine, and that flush also wrote a recall. The scripted client was already writing its next request, and `net.Pipe` has no buffer, so both blocked. A mount always reads, so only the tests were affected. The scripted client now writes in the background.

## Long runs before release 06d6d31

Linux 7.3, ext4 and XFS together. None of these runs had a failure.

| Run | Size |
|---|---|
| `-depth 2` | 31,700 trials: 3,680 crashed in a checkpoint, and 20,796 again in recovery |
| `-run Concurrent -rounds 100` | 200 power losses among 12,400 calls |
| `-run CrashesDuringRandomSequences -crashes 700 -seed 11` | 2,800 crashes among 256,367 calls, 377 of them in recovery |
| `make test-injected-bugs` | 72 of its bugs, each of which made a test fail |

### Mirrored volumes

| Command | What it runs | Result |
|---|---|---|
| `go test ./test/crash -run FailoverAtEveryStep` | Each scenario with a sampled crash of the primary and of the standby, then a promotion, a catch-up and a second promotion, with the checks above. Append-only files are left out, since the test cannot erase a disk that has them | No failure |
| the same with `-depth 2` | Every step of each of those phases | 11,379 trials, no failure |
| `go test ./test/crash -run FailoversDuring` | Random sequences while either replica crashes and catches up | No failure |
| `go test ./test/simulation` | Even seeds mirror the volume, against a model of etcd: one-way partitions, pauses, erased disks, clock rates that differ by 9% | `-seeds 600`: 1,416 failovers, no violation |
| `go test ./test/mirror` | 21 kinds of fault through real mounts, with locks, an unlinked file, a mapping and a directory stream kept open; stale replicas; the loss of etcd | No failure |
| `make test-failover` | 560 failovers and 308 other faults under load | No failed call and no violation. In the 280 failovers on XFS, with four clusters on eight vCPUs: p99 2.13 s, slowest 4.09 s |
| `-inject-bugs` in each of the three packages | 9, 9 and 5 bugs in replication and failover | Each makes a test fail |

[replication.md](replication.md) has the runs on separate machines.

Quotas were checked once on Debian's Linux 6.1, with block and inode limits on ext4 and XFS: appends, creates and mkdir gave
`EDQUOT` and left nothing behind, and `rm` gave the space back.

## Long runs after release 06d6d31

Linux 7.3, on a machine that other work kept busy. The commits differ because the runs took two hours.

| Run | Commit | Size | Result |
|---|---|---|---|
| `TestCrashAtEveryStep -depth 2` | 74bacf54 | 40,203 trials: 4,490 crashed in a checkpoint, and 26,521 again in recovery | Passed |
| `TestFailoverAtEveryStep -depth 2` | 74bacf54 | 11,090 trials | Passed |
| `TestFailoversDuringRandomSequences -crashes 1000` | 74bacf54 | Six runs | Passed |
| `TestCrashesDuringRandomSequences -crashes 1000` | bf902ebb | Six runs | Passed |
| `internal/storage/wal -seeds 20` | 2b9b1594 | | Passed |
| `make test-power-loss` | 74bacf54, bf902ebb | Eight clusters with 125 power losses each | Passed |
| `make test-failover`: `TestFaultsUnderLoad` | c4d61594 | 560 failovers: p99 2.08 s, slowest 4.76 s. 308 other faults: 3.76 s, 5.1 s | Passed |
| Its other lines | 2b9b1594, bf902ebb | | Passed |
| The long reproductions | 28cc7578; those for older kernels c4d61594 | 332 scripts, 13 at a time on four CPUs | Found [suites-3](bugs/suites-3.md) and [suites-6](bugs/suites-6.md) |
| `make test-injected-bugs`, without the caches' three lines | 28cc7578, c4d61594 | 228 cases | Two were missed: [suites-5](bugs/suites-5.md), [suites-8](bugs/suites-8.md) |
| The annotation and conformance suites on 6.1 and 6.12 | 28cc7578 | | Passed |
| The permission and program suites on those kernels | bf902ebb and just before | Incomplete | [suites-7](bugs/suites-7.md), and [timeouts](old-kernels.md#starved-guests) |

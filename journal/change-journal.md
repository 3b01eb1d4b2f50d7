# A catch-up whose time follows the changes

In 06d6d31 every absence of a standby, even a pause of 2 s, cost a scan of the whole tree, and each touched file was compared from its first byte. On a
disk with reads of 5 ms, 100,000 files took 37 s, so 5 million would take 31 minutes, and a rolling reboot of 60 servers 31 hours. One byte appended
to 4,000 MiB took 20 s. The volume has one copy meanwhile. [docs/design/replication.md](../docs/design/replication.md#the-journal-of-changes) describes the result.

## What records the changes

| Option | Verdict |
|---|---|
| Resume the log stream | The ring covers seconds, large payloads are not in it, and a former primary would have to undo its tail. A second mechanism would still be needed |
| The primary tracks from the moment that it drops the standby | The standby lacks some changes from before that moment, and after a failover the new primary was not the one that tracked |
| Both replicas always note names and ranges, and drop what both have | Chosen. The union of the two journals goes to the existing copier. One rule covers a pause, a restart of either, and a former primary |

A segment holds 512 changes, merged in maps, so a sequential writer costs one range. Appending each change to a buffer would be cheaper for the caller, but
1 GB/s in writes of 128 KiB would fill 128 MiB in nine minutes.

A baseline has the attachment's token, and not only an epoch and a position. A foreign change has no position: a snapshot of the standby from before the scan
that copied it would have matched.

## A disk that changed while no server watched

"In sync" must still mean identical, and after a reboot nothing has watched the tree for a while.

| Option | Verdict |
|---|---|
| Counters of the superblock or of jbd2 | Mounting changes them, and so does any other volume on the disk. Every reboot would scan |
| Keep the fanotify group open in another process | It covers an upgrade, but neither a reboot nor a rescue system |
| Scan in the background once in sync | The replica could be promoted for half an hour with wrong files |
| Read the inode table, and take each ctime in the gap | Chosen. It is exact, and reads 256 bytes for each file, sequentially. It is the one part that still grows with the tree |

An inode has no pointer to its parent, so the survey cannot tell whether a changed inode is in the export. Discarding the journal for any such inode would have made
two volumes on one disk scan for each other. The catch-up instead compares exactly those inodes, after it has asked the primary whether it has them.

The survey also replaces a write-ahead record of what a copy changes. An interrupted copy is a gap like any other. That matters for one case: a file that only the former
primary had removed is in neither journal with its data, and after an interruption its name looks right.

The hard case is a crash. The server's own last changes are then in the gap too, and the files that it was appending to are the large ones. The log explains them, if their ctime is
not after the log's last write, plus 0.1 s for a deferred write. A test found that window at once, with a script that ran straight after a stop: a primary with a standby stops by
failing its volume, which was taken for a crash. A process that is still alive now stores the exact time.

For a real crash that left a window, which was a wrong answer ([mirror-14](bugs/mirror-14.md)), so the rule is gone. A time stamp after each change would have shrunk the window to one clock tick, for two more
system calls each. Comparing such files only once in sync would have let a replica with wrong data be promoted. So a crash now costs a comparison of the files and directories that changed in its last 5 s.

## What a review of the design found

- Checking a ctime before the redo would have opened files whose creation the power loss had lost. ext4 reports corruption for an inode in an unwritten part of its table. Those files are skipped, also by the prefetch.
- A removal in a locked fscrypt directory journals the encoded name, which neither replica has once the key is back. It now makes the whole directory unexplained.
- `chattr` raises no event, and the manual said to restart the standby, which no longer scans. `volume rescan` replaces that.
- The first changes go into the scan's queue. In the queue of the rounds, a long absence would have counted as falling behind, and throttled the volume to 100 calls a second.

## The scan

Its 32 workers kept about 1.5 reads in flight, because each lookup held the copier's mutex. The lookup now precedes the lock, and an equal name needs nothing more. The
dispatcher also started a new task only when another ended, so the pages of one large directory ran one at a time.

## The delay of a call

[catch-up-pacing.md](catch-up-pacing.md) has that.

## A full disk

A long run of the random test filled its disk, and the next catch-up scanned: one failed write had discarded the journal for good. It now stays in memory, and only its file is removed.

## Measurements

A virtual machine with 32 vCPUs, on which several clusters ran at once, each on four to six of them. Each disk was ext4 in memory, behind a FUSE file that serves 12 reads at once, in 5 ms each where it says
"reboot". Seconds until the standby is in sync: median (range) of three alternating runs. The host was busy, most of all in the first pair of runs.

| | 06d6d31 | Now | Now, 1,000,000 files |
|---|--:|--:|--:|
| 100,000 files, after a pause of 2 s | 2.5 (2.3–3.0) | 0.4 (0.3–0.4) | 0.3 (0.3–0.4) |
| The same, after a reboot of the standby | 37.8 (36.7–39.4) | 0.5 (0.5–0.6) | 1.0 (1.0–1.1) |
| The same, with its journal deleted, so that it scans | | 3.5 (3.5–4.7) | |
| One byte appended to 4,000 MiB | 20.7 (20.5–21.4) | 0.5 (0.5–0.5) | |
| First copy of those empty files | 12.3 (11.9–14.6) | 11.9 (11.4–12.3) | 86 (85–105) |

After a reboot, the larger tree costs 231 MiB more of the inode table. That disk has no limit on bytes a second; at 200 MiB/s, 5 million files would need 6 s.

The scan's 6,100 reads take the disk 2.5 s. By itself, on a busier machine, the lookup outside the lock gave 13.6 s. Half of the reads were then page faults on the index of file IDs, and a
fault keeps its P, so four were in flight. Reading that index sequentially first gave 3.1 s. With reads of 0.5 ms the scan is bound by CPU, at about 45 µs for each file on the standby.

The first copy has not gained: the copier creates files under one mutex.

`BenchmarkCatchUpUnderLoad`, once, with both replicas and 4,000 sessions that never rest on four busy CPUs: in sync after 22 s, and the slowest call took 1.7 s, against 1.1 s without a standby.

## At a million files, and after a crash

One tree of 1,000,000 files with four paced callers, on four CPUs of a busy machine. After each reboot the replica's caches are empty and its reads take 5 ms. Seconds from its start until it is in sync, three times each.
`volume compare` found no difference after the twelve incremental catch-ups.

| | Seconds | The disk's limit for the same reads |
|---|--:|--:|
| A pause of 2 s | 0.3 | |
| A reboot of the standby | 1.0–1.2 | 0.6 |
| A reboot of the primary | 1.0 | 0.6 |
| A power loss of the primary | 1.1 | 0.6 |
| A scan, with the journal deleted | 38.7, 40.1, 46.6 | 23.8 |
| The first copy, once | 79 | |

One byte appended to 4,000 MiB, in three runs on an idle machine: 0.5 to 0.6 s after a pause, and 0.4 to 0.6 s after a restart. **If the standby is killed just after that append, it takes 20.3 s**, since the whole file is compared at 200 MiB/s
([mirror-14](bugs/mirror-14.md)). Commit 5fbfe53d took as long in that script. A directory that was changing at a crash is likewise listed whole. So after a crash the time follows the size of what was changing.

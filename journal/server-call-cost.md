# The server's time for each call

## The problem

A traced lookup made ten system calls inside the volume, of which two touched the path. Six read, set and restored
credentials. A deferred write made 19, and opened its file twice. A mutation closed its descriptors before the flush and
opened them again after it.

The targets: a mutation takes 1.2 flushes + 100 µs, a deferred write little more than its `pwrite`, and a lookup about 5 µs.

## Result

`BenchmarkSerialCalls` in `internal/storage/volume` times calls inside the volume, with paths of depth 4. It leaves out
the network and the user database (4 µs for each check). Median µs of three alternating runs on an idle 32-vCPU AMD EPYC
virtual machine, a7db609 against 9f96349. Runs of one commit differ by up to 35%.

| | tmpfs, before | After | With a dropped group | ext4, before | After |
|---|--:|--:|--:|--:|--:|
| `ENOENT` | 19 | 6.9 | 6.9 | 18 | 5.8 |
| `stat` | 23 | 9.5 | 9.2 | 24 | 12 |
| `open` | 23 | 11 | 11 | 24 | 12 |
| `fstat` | 7.5 | 2.3 | 2.3 | 8.6 | 2.7 |
| Small read | 9.4 | 4.3 | 4.1 | 11 | 6.5 |
| `readdir` | 17 | 30 | 27 | 26 | 35 |
| Deferred write | 51 | 40 | 35 | 66 | 55 |
| `fsync`: one flush | 9.5 | 11 | 10 | 153 | 209 |
| Create | 153 | 131 | 135 | 360 | 397 |
| `rename` | 176 | 122 | 144 | 377 | 374 |
| `unlink` | 177 | 103 | 110 | 384 | 373 |
| `mkdir`, which also lost a flush | 157 | 114 | 119 | 522 | 397 |

The ext4 image is in memory, behind a loop device. **Mutations miss their target by up to 20 µs on tmpfs and by 20 to
50 µs on ext4, where their gain is within the noise. A deferred write still costs about five times its `pwrite`.** `fstat`
and the read repeat on one file; the first call on a file opens it and is slower than before. `readdir` became slower: 4 µs
is restoring uid 0, which the preceding `open` used to pay, and the rest is unexplained.

## What each change gains

Figures are from four busy vCPUs unless stated.

- **A thread keeps its caller's credentials** (`identity.Thread`): 11 to 13 µs of each path call. End to end on the idle
  machine, a library `stat` took 79 µs in each of three runs, against 95, 106 and 126 without it. identity-cost.md
  rejected a thread for each user because of the handoff; a secondary connection has a thread anyway. A main connection
  waits in Go's poller, where a locked goroutine costs a handoff, so it still restores after each call. A mutation gets uid 0
  back but keeps the gid, which saves it about 20 µs.
- **Shared descriptors** (`tree.OpenShared`), and a mutation that executes on its plan's: 4 µs of `fstat` and of a read,
  8 of a write and 11 of a rename.
- **The reaper pauses 2 ms between rounds.** Each unlink used to wake its thread. Together with the previous change,
  unlink fell from 145–192 to 100–110 µs.
- **A mutation's path uses the directory cache:** about 12 µs at depth 4 and 30 for a rename; 35 and 75 with a dropped group.
- **A dropped group** made every call run twice, through the general walk. The second run matters only if an inode that
  the kernel checks has a group, or an ACL entry, on which the claimed and the granted IDs disagree. The directory cache
  already had those groups for users with many. The directories above a mutation are still searched twice.

## One session on many cores

`BenchmarkOneSession`, depth 8 with Zipf traffic, three runs on the idle machine:

| Threads | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| 1,000 lookups/s | 111–127 | 533–614 | 504–838 | 427–833 |
| With `sync.Mutex` in place of `spin.Mutex` | 109–118 | 491–554 | 691–710 | 656–794 |

So the choice of mutex does not matter for lookups alone, and no function exceeds 6% of the profile. Reading the code
showed one convoy, which was not measured: a path call that waited for a drain of the fanotify queue started another,
for which the next call waited.

## Wrong guesses

- **Keeping all of a plan's descriptors looked harmless.** That of a removed directory keeps its inode allocated, so a
  concurrent create on a file system without free inodes failed. A crash test found it.
- **A shared descriptor kept a file readable** for a second after another process had removed it. Calls now check the link count.
- **`Thread` remembered its groups,** but a mutation's own `RunAs` replaces them. It asks the kernel whenever it has uid 0.

## Not built

| Option | Why not |
|---|---|
| Keep the user's real uid, and check with `access` | That user could send the server signals |
| Watch the passwd and group files instead of two `statx` calls | It saves at most 3 µs, and must also notice mounts, symlinks and renamed ancestors |
| Keep the user's uid throughout a mutation | It saves 5 to 15 µs, but a step that needs root would fail silently |
| Skip the hidden link of a file without holders | The unlink would free the blocks before its reply |
| Derive the boot clock from Go's monotonic one | It saves under 1 µs, and leases must notice a suspend |

What remains of a mutation on ext4 is spread over the system call itself, the three `utimensat` calls for the file, its
directory and the progress marker, the file clock, and four to eight `setresuid` calls. Each is slower after a sleep in a flush.

# Checking recorded histories

## Problem

A test with one right answer for each call cannot contain races, and races are where a remote file system gives wrong answers: the client's kernel decides from lookups that another client has already made obsolete. We needed to run conflicting calls freely and judge the results afterwards, for millions of calls, with some outcomes unknown.

## Options

1. **A register for each name.** It scales best, and says nothing of rename, link, descriptors or permissions. Reasoned only.
2. **One atomic step for each system call.** It rejects a local disk: `stat` can find a file by name and then report zero links. Reasoned from `fs/namei.c`.
3. **Project each call onto independent objects** (name, data, mode). It needs to know which file a call reached, which a failed or timed-out call does not tell. Reasoned only.
4. **A whole small file system, with each call split into phases** (resolve, then act). Each phase is a Porcupine operation that spans the call, and a counter in the state keeps a worker's phases in order. Chosen.

That counter also keeps program order when a clock error widens the intervals, so the same checker serves several machines.

## Scale

- Porcupine clones a bitset of the partition's length for each visited state, so memory is quadratic in a partition. A worker starts the next partition after 400 calls, and the others follow when they see its directory. Rotating by time was the first idea; it needs clocks, and ends a partition during an outage, just when its state matters.
- An abandoned partition could lose an effect unseen, so an audit reads every file after the last fault.
- A mutation with an unknown outcome doubles the states, and a mount in an outage fails thousands of calls at once. A worker therefore polls with `stat` after its first timeout.
- With four workers to a partition, 1,266,435 calls with a clock error of 4 ms took 25 s (43 s of CPU time).

A timed-out call keeps its real end time, unlike the usual treatment that leaves it open for ever. That one choice is the check for late effects.

## Wrong guesses

- **"A local disk passes."** Four concurrent workers on ext4 failed within a second: `stat` and `read` see half of a write there. nelfs locks the inode and does better, so the model stayed strict, and the test against a local disk makes its workers take turns.
- **"A two-entry directory fits one getdents."** A signal cuts it short. Blocking signals in the worker was the first fix and not enough, since the server's own getdents is cut short too. The workload now reads to the end.
- **"mtime and size change together."** With `ftruncate` running on the same mount, 167 of 2,834 `stat` calls paired one size with two mtimes; through another mount, none of 3,161. ext4 also updates the mtime first, so that became a phase of its own.

## What it found

These seven were fixed.

| Wrong answer | Rate | Cause |
|---|---|---|
| `rename` returned 0 and did nothing | 1 in 25,000 calls | The kernel found the same file under both names, at different instants, and sent no request |
| `mkdir`, `symlink` and `link` gave ESTALE | 1 in 10,000 | A directory had moved to another parent, and these calls do not repeat their lookup |
| `chmod` gave ENOENT for a name that always existed | 1 in 100,000 | Another directory was renamed over it after the lookup |
| `open(O_CREAT)` gave ENOENT | seen once | The server's "walk again" for a new symlink was taken for a removed parent |
| `link` gave ENOENT, in two ways | 1 in 100,000 | The kernel decremented a stale link count to zero |
| `stat` gave ENOMEM | 1 in 1.3 million | ext4's `open_by_handle_at` while a create reuses the inode number |
| `link` gave ESTALE | 1 in 1.7 million | A lookup's reply overtook the record of a rename |

The last two appeared only in the long runs on separate machines. None of the seven needs a fault.

A 14-minute run on the redo design then checked 1,758,493 calls without faults, with 308,169 denials and no violation, and 568,241 calls under mixed faults, with two. `chmod` gave ENOENT and `open(O_CREAT|O_NOFOLLOW)` gave ESTALE. In both, the third or fourth race above happened twice within one system call, and the kernel repeats a call only once. The mount now answers both itself. `open(O_CREAT)` without `O_NOFOLLOW` still gives ESTALE if a symlink or special file appears under its name in both attempts.

## The checker can fail

`TestCheckRejectsEachKindOfViolation` has 36 pairs of a legal history and an illegal variant. Another test changes one result at a time in a recorded history, and each change must be rejected. [fault-tests.md](fault-tests.md) lists the bugs that were compiled into the product.

## Lost writes are a suffix

The model first let each unsynced write of a failed descriptor be lost independently. Simulated histories with long runs of such writes then had 2^n states, and three seeds in a thousand searched for minutes; it looked like a livelock in the product until a stack showed Porcupine. Once one write is lost, the descriptor's later ones are too. Modelling that is stricter, and gives n+1 states.

## Killed workers

One simulated history exceeded the search's two minutes under the race detector. Of 60 others, the slowest took 4.7 s without it. Two changes, neither of which admits another history:

| Change | Slowest of the 60 |
|---|---|
| A worker that has made its last call forgets its descriptor, so its unknown outcomes stop multiplying the states | 1.5 s |
| Each state is searched once, whichever set of states Porcupine reaches it in | 1.4 s |

The second was expected to gain more. What remains is inherent: five timed-out mutations overlap, and have 23,000 distinct outcomes. The slowest of 300 histories took 1.7 s.

## Shared files

The first workload made no call that the kernel answers from its cached size or pages, and `--delay` held only requests, so a reply was never out of date. A stale `lseek(SEEK_END)` went unseen. The new calls form a second workload on the same model. Mixing them into the first was rejected without a trial: with four names and constant renames, two workers seldom have one file open.

Each partition runs one of four scenarios: a log under a lock, a growing file, a program, and shared memory. The growing file never shrinks, since a page fault that races with a truncation has no single right answer on a local disk. Before the fixes, 7,942 calls with pauses of 6 s contained a stale seek.

The model first required a cause for each `ETXTBSY` at one instant. But a refused `execve` keeps its hold until its reply has arrived, so it and an open for writing can refuse each other. A local disk would let one succeed. The model allows it only while both calls are in progress.

The model also required that an extension become visible to `sendfile`, `copy_file_range` and loads at one instant. These calls end at their kernel's cached size without an upcall. So one client could `stat` the new size while another's recall was on its way, and that other client's later `sendfile` gave the end of the file. The write had not returned, so P3 held. Making observers wait for the recalls was rejected without a trial: a paused reader would then delay every `stat` of the file, and a recall's own lookup would wait for itself. A write in these partitions now has a last phase, until which those three calls may use its prior size. Every other call, and every byte that is returned, is checked as before.

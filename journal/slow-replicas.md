# Leaving a slow replica

Every mutation waits for both replicas, and 06d6d31 had only fixed timeouts of 1.2 to 3 s. With flushes of 400 ms on either disk, a create and an unlink took 10 s, and `nelfs status`
said `ok`. At 1,000 ms the standby was dropped, rejoined, and was dropped again. [docs/guide/mirroring.md](../docs/guide/mirroring.md#slow-replicas) describes the result.

## What is measured

| Option | Verdict |
|---|---|
| The two flush times of each batch of the log | It costs nothing, but says nothing about an idle volume, or about a standby that is left out and wants to return |
| A probe: one block and an `fdatasync` each second, on each replica | Chosen. It is the same in every role, and waits in the same queue as the log |
| The latency alone | A primary whose disk has a queue of reads looks slow, and the reads follow the role. `TestReadLoadCausesNoSwitch` switches with it |
| The latency, and the device's busy time for each unit of work | Chosen. Load lengthens the queue, but not the time for each request |

A read counts as four writes. Without that, a single spindle that seeks for every read would come close to three times the service time of a standby whose writes its cache absorbs.

For the CPU, a timer's lateness counts only if the process has had under a quarter of a CPU meanwhile. A server that is late because of its own load has had all of them.

A report has the medians of nine samples, and a pause of any length is one sample. With a mean over 10 s, a standby that had been stopped for 10 s would have been refused for several more.

## The reaction

A switch needs no record of its own. The former primary asks to join, and the same comparison refuses it.

A disk that is limited in operations a second looks healthy while it is left out. Letting it copy without joining would show its true speed, but its backlog has no bound. So it may rejoin, and each
repetition waits four times as long.

Leaving a replica out costs the second copy, which is why the limits are wide: five times and 25 ms, for 15 s. A pair of an SSD and a disk with 10 ms stays in sync.

## Measurements

Four mounts create and unlink files, on [simulated disks](change-journal.md#measurements) whose other flushes take 0.25 ms. Median (range) of three alternating runs.

| Slow disk | Left out after, s | p50 after 22 s, ms | The same in 06d6d31 |
|---|--:|--:|--:|
| The standby's, 40 ms | 15.9 (15.8–16.0) | 8.3 (7.4–10.6) | 659 (621–661) |
| The primary's, 400 ms | 18.5 (17.7–18.9) | 7.9 (7.6–9.9) | 9,242 (8,809–11,612) |

With flushes of 400 ms, in three later runs, `nelfs status` named a slow standby after 17.4 s (15.8–17.4), and a slow primary after 27.5 s (26.8–27.6). No call failed, and the p50 was then 6 ms, against 12 ms with both replicas.
The second figure is close to the target of 30 s, and commit 5fbfe53d once took 29.9 s.

# ETIMEDOUT in long crash sequences

## Problem

Long XFS runs of `test/crash` rarely ended in ETIMEDOUT or "still attached to a loop device", and the goroutine dump showed no deadlock.

A run that timed each round failed after 2,144 crashes. Until then no recovery had exceeded 212 ms and no replay 202 ms, which ruled out the first guess, a livelock of crashes during recovery. Then three machines stopped in their reboots together, and two went on after 60.1 and 60.2 s. One was in `mount(2)`, which reads from its write cache process. One waited for a child's `execve`, which closes inherited descriptors of the write caches. The third failed because that child held its image.

## Cause

60 s is the longest sleep of the Go runtime's monitor thread. In Go 1.26.8, `reentersyscall` checks `gcwaiting` before it sets `_Gsyscall`. A stop of the world between the two misses that thread's P. The monitor would take it, but sleeps during a stop until the next timer. The write cache process had no timer, and its system call was a read of `/dev/fuse`.

A small program that stops the world while another goroutine enters a 2 s `select` shows the race, in two runs each:

| | Stops | Longer than 1 s | Longest |
|---|---|---|---|
| No timer | 34,805 | 4 | 2.0 s, the whole system call |
| 100 ms ticker | 57,284 | 0 | 100 ms |

That the write cache stopped for this reason is an inference from the 60 s; its own stacks were not captured.

## Decision

At first only the write cache process had a ticker, of 100 ms: servers and connected mounts have a 1 s ticker anyway. That was too narrow. A test binary has no such ticker, and 1 s is a large part of a mirror's lease. Package `internal/sys/stoptimer` now keeps a 50 ms ticker in every program; see [bugs/ci-1.md](bugs/ci-1.md). An idle mount relies on its 1 s tick instead; see [idle-cost.md](idle-cost.md#one-wake-up-a-second).

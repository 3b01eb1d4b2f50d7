# ci-31: an append took 35 s to fail in an outage

State: open

## Found by

CI, at c65e19e. The test passed in the three other full runs since each call got its own wait.

## Symptom

In `TestUnreachableServer/requests-lost`, the append that starts 16 s into the outage returned after 34.9 s, where the bound is 30.

## Cause

Not known. It probably comes with the per-call waits ([hard-mounts.md](../hard-mounts.md)), like [outages-10](outages-10.md). The mount's log shows:

- The `fchmod` of the same wave held the file's inode lock until its own timeout, 25 s after the wave's start.
- No request on that file was logged as timed out for the next 10 s, although later waves were queued for the lock. So its next holder, probably
  that append, seems to have waited for 10 s without a request. `caller.sleepTimeout` and `isize.maxReplyApplyTime` are 10 s.
- The next wave's calls got their full 25 s. `deadline.Tracker` should have ended them 27.5 s after the append's start, so it did not have that call as the oldest.
- Meanwhile a refresh of that file's size failed once a second.

## Attempts

Six copies of the test at once, with a dump of the mount's stacks at 29 s, overloaded the machine (a load average of 700). Five had such calls, which
says nothing about this case. Repeat that with one or two copies.

## Test

That test, rarely.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Calls on one file start at different times of an outage, and wait for each other in the kernel | Rarely, one fails only after 35 s | |

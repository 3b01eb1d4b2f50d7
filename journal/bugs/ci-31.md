# ci-31: an append took 35 s to fail in an outage

State: fixed

## Found by

CI, at c65e19e. The test passed in the three other full runs since each call got its own wait.

## Symptom

In `TestUnreachableServer/requests-lost`, the append that starts 16 s into the outage returned after 34.9 s, where the bound is 30.

## Cause

`deadline.Tracker` removed a call's record whenever an inspection found its thread neither in a request nor in uninterruptible sleep. A thread that has just got a kernel lock is neither: it is running, or sleeps in a request that the mount has not read. That takes microseconds, but a timeout counts from a tick, and the inspection runs at each tick. So the lock's handoff and the inspection coincided.

The append got the lock at the timeout of its wave's `fchmod`, lost its record, and was taken for a new call. It ended 27.5 s after the start of the next wave's append, which was queued behind it. The 10 s in the log had nothing to do with the mount's two timeouts of that length, which were the first suspects.

A build that logged each removal showed threads being removed inside `request_wait_answer`.

## Fix

A record is removed only on evidence that its call has ended: see [system-call-deadline.md](../system-call-deadline.md#the-invariant).

## Test

`TestCallsThatGetALockAtATimeoutEndInTime` in `test/fault` took 43 s for a call in both runs without the fix. `TestCallKeepsItsStartUntilItHasEnded` has each state of a thread.

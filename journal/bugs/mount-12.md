# mount-12: read misses another mount's store after a restart or a pause

State: fixed

## Found by

The mount tester, and independently the history, real-work and operator testers.

## Symptom

After a server restart, a switch, or a 6 s pause of the owner, `pread` returned the bytes from before a store, and an update under `flock` was lost.

## Cause

A read consulted only the holds in memory, which a restart empties, and ignored a recall that had failed.

## Fix

A read waits for the logged owner, and gives ETIMEDOUT if that does not answer. This came with the `coherence` package. An unlock now writes the pages back too (realwork-10).

## Test

`TestReadAfterRestartWaitsForOwnerOfDirtyPage` takes no lock, and fails if the read consults only known holds. `TestWaitingCallsDelayNoOtherCall` covers an owner that does not answer.

# ci-17: `verify` could end its workload before it had made each kind of call

State: fixed

## Found by

A run of `.ci/run` on a loaded machine.

## Symptom

`TestEachDefectFailsItsCheck/retransmitted_append` saw no failed check. The workload had made 36 calls, four of them appends, and the test repeats the fifth.

## Cause

Only the duration, 300 ms in the tests, bounded the workload. A slow host made one iteration for each worker, or none. The first iteration unlinks its file, so the audit of file contents needs the second.

## Fix

Each worker makes two iterations, whatever the duration.

## Test

`TestWorkloadMakesCallsAfterItsDurationHasPassed`, with a duration of 1 ns.

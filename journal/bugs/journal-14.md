# journal-14: a `stat` during this mount's truncation shows a stale size

State: fixed

## Found by

A reading of the journal.

## Symptom

A `stat` that overlapped this mount's truncation could show a size from before another client's write.

## Cause

The kernel shows its cached size then, and the mount skipped its confirmation while a write was in progress.

## Fix

Every `stat` of a regular file confirms the size, during a write too ([kernel-state-refresh.md](../kernel-state-refresh.md)).

## Test

`TestStatDuringOwnAllocationSeesRemoteWrite`, and `StatDuringOwnTruncation` of `TestKernelState` in `test/conformance`.

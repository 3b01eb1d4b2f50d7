# mirror-16: a disk's failure ends the whole server

State: fixed

## Found by

`make test-failover`, in `TestIncrementalCatchUpAfterRandomChanges`.

## Symptom

`fatal error: fault` with `SIGBUS`, in a lookup of a file ID after a disk was shut down. A server would have ended with all its other volumes.

## Cause

bbolt reads the index of file IDs through a mapping, where an I/O error is a signal.

## Fix

Each use of the index turns a fault or a panic into `EIO`. After a failed lookup every open by ID gives that error, and the volume stops.

## Test

`TestUnreadableIndexGivesAnErrorInsteadOfASignal` in `internal/storage/tree` crashes without the fix.

# journal-32: A catch-up drops preallocated space

State: fixed

## Found by

A review of the journal; the mirror tester reproduced it.

## Symptom

After a failover, a write inside `fallocate`d space gave ENOSPC.

## Cause

The copy compared only data, and made a hole of each block of zeros.

## Fix

The source also sends its allocated ranges, from `FS_IOC_FIEMAP`, those beyond the end of the file included. The standby preallocates what it lacks. Holes are still punched only where the data is zeros, since an extent map can lag behind the page cache. On XFS, space beyond the end counts only for a file that `fallocate` has marked; other such space is speculative. Cost: one or two ioctls for each 2 MiB. A primary of the first release sends no ranges.

## Test

`TestCatchUpKeepsHolesAndPreallocation` in `internal/mirror/replica`.

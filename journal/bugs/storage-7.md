# storage-7: On a full disk, an append to an append-only file lands in part

State: fixed

## Found by

The storage tester.

## Symptom

A log with `chattr +a` ended in 1,096 bytes of a 3,000-byte record.

## Cause

The server undid a failed append with `ftruncate`, which such a file refuses.

## Fix

The append first allocates the blocks that it lacks, with `FALLOC_FL_KEEP_SIZE`, and writes nothing if that fails. Clearing the flag for the undo would need `CAP_LINUX_IMMUTABLE`. Cost: two or three system calls, beside the fsync that the write has anyway.

## Test

`TestAppendOnlyFileGrowsWholeOrNotAtAll` in test/diskfault.

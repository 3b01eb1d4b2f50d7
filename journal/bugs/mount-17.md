# mount-17: a killed large write is visible in part to `sendfile`

State: fixed

## Found by

The mount tester.

## Symptom

After SIGKILL during an 8 MiB append, `sendfile` gave 1,048,528 bytes and `pread` 8,388,608.

## Cause

The first request applies the whole buffer. A killed thread sends no further request, so the kernel's size covered only the first.

## Fix

The first request raises the kernel's size to the end of the whole write, with one notification.

## Test

`TestKilledSplitWriteIsWholeInCachedSize` failed without the fix.

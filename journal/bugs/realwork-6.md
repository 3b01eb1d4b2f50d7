# realwork-6: mapping `st_size` bytes of a growing file raises SIGBUS

State: fixed

## Found by

The real-work tester.

## Symptom

Beside an appender on the same mount, about 1% of such mappings raised SIGBUS at the last byte.

## Cause

`stat` showed a write that had not returned, and skipped the confirmation of the kernel's size.

## Fix

A `stat` confirms the size during a write too. The script gave none in 361 mappings.

## Test

`TestCopiesOfGrowingFileHaveItsDataAndSize` in `test/fault` checks that the cached size is no less than that from `fstat`.

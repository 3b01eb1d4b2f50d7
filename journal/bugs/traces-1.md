# traces-1: after an upgrade, a mapped file keeps its space when it is removed

State: fixed

## Found by

The tester who checked recorded histories. It was never released.

## Symptom

24 of 24 files that had a `stat` during `nelfs upgrade` kept their space after their unlink and last close.

## Cause

The successor did not know the file's mode yet, and answered the hidden lookup for its writeback with mode 0. The kernel rejects such an entry without a FORGET, so the node kept a lookup count.

## Fix

That reply always has the type of a regular file. The kernel discards its other attributes.

## Test

`TestSyncedLookupOfInheritedFileHasItsType` failed without the fix. `upgrade_leaks_mapped_file.py` passes.

# mapping-3: on a full volume, faults that need no space give SIGBUS

State: fixed

## Found by

The mapping tester.

## Symptom

Loads through a read-only mapping, stores to a private one or to an allocated block, and `copy_file_range` failed.

## Cause

The check of realwork-3 refused every page of zeros by its descriptor's access mode.

## Fix

Before it refuses a page, the mount checks that the faulting process has a writable shared mapping of the file and is not copying, and asks with `SEEK_DATA` whether the page is a hole. A load from a hole in a process with such a mapping still fails.

## Test

The last two assertions of `TestStoreToHoleFaultsOnAFullDisk`; the first of them failed without the fix.

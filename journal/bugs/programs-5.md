# programs-5: while the root is locked, unrelated files keep wrong sizes

State: fixed

## Found by

The tester of programs.

## Symptom

During [programs-4](programs-4.md), `sendfile` returned 30,000 bytes of a 9,000-byte file that another client had rewritten, and a store inside a file gave `SIGBUS`.

## Cause

Lowering a size needed the root's lock, and the refresh gave up after 2 s.

## Fix

That of programs-4: the lookup no longer needs the root's lock, whatever holds it. None of 301 rounds was wrong.

## Test

`TestSizeIsLoweredWhileRootIsLocked` failed without the fix. `root_deadlock_leaves_stale_sizes.py` passes.

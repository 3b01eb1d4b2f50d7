# caches-3: a truncation still waits 2 s beside `sendfile` on another mount

State: fixed

## Found by

The tester of caches.

## Symptom

With three readers, 9 of 42 truncations of a mapped file took 2 s after the fix of [mapping-13](mapping-13.md).

## Cause

Inferred: the blocked lookup belonged to a confirmation from before the recall, so its size did not count, although it was the new one.

## Fix

The recall then fetches the size itself, and is acknowledged if the kernel has that. None of 135 truncations took over 0.4 s.

## Test

Only `truncation_stalls_behind_remote_reader.py`, which passes.

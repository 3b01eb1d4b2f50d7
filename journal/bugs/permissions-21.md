# permissions-21: the library ignores a detached read-only mount

State: open

## Found by

The permissions tester.

## Symptom

`access(W_OK)` succeeds in a read-only bind mount after `umount --lazy`.

## Cause

The mount process reads only its own mount table.

## Attempts

None yet: there was no time.

## Test

`library_ignores_detached_mount.py`, which is expected to fail.

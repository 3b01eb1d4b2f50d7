# permissions-23: O_CREAT gives ESTALE under `nelfs run` after a directory move

State: fixed

## Found by

The permissions tester.

## Symptom

About 70 of 100 opens of an existing file gave ESTALE.

## Cause

A wrong prediction used up the kernel's one retry, which the move of the dentry needed.

## Fix

A walk that may be the last attempts no move; see [second-walk.md](../second-walk.md).

## Test

`library_open_gives_estale.py`.

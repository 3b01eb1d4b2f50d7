# reading-1: accept-rollback erases a log that recovery could still apply

State: fixed

## Found by

A developer who read the code.

## Symptom

On a full disk, `accept-rollback` succeeded without a word about the failed recovery, and erased the log with its acknowledged write. `force-primary` uses the same code.

## Cause

It ignored every error of its recovery, since a damaged or foreign log must not stop it.

## Fix

It fails and keeps the log after EIO, ENOSPC, EDQUOT, EROFS, ENOKEY, ENOMEM, EMFILE or ENFILE. If the cause cannot be repaired, as with a bad sector, deleting the log accepts that loss too; the error says so.

## Test

`TestAcceptRollbackKeepsALogThatRecoveryCanStillApply` and `TestAcceptRollbackWorksWithoutALog` in test/crash.

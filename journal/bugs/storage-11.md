# storage-11: Recovery drops an acknowledged write if repeating it fails

State: fixed

## Found by

The storage tester.

## Symptom

After a power loss within 10 ms of an `O_SYNC` write, on a nearly full disk, the volume served without that write.

## Cause

A call is acknowledged once its intent is durable. `completeUnfinished` stored whatever errno the repetition gave as its outcome.

## Fix

Redo stores an error for such an intent only if the error follows from the arguments and the locked files, so that the live call had it too. Any other error, or a short count, fails the start or the promotion, and the log keeps the call. To make that rare, redo gets the reserves, the undo reserve included, and `CAP_SYS_RESOURCE`, and retries a call after the other unfinished ones.

Refusing every ENOSPC lost: ext4 gives it for a large xattr on an empty disk, so any user could have blocked a start. Flushing each outcome before the reply would double the flushes.

Cost: if a call really failed with ENOSPC just before the crash and the reserves are gone, the volume waits for free space.

## Test

`TestRecoveryNeverDropsAnAcknowledgedWrite` in test/crash. `TestRecoveryAcceptsAFailureThatSpaceCannotCure` guards against refusing too much.

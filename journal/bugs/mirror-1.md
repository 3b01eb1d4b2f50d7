# mirror-1: A promotion on a full disk drops an acknowledged write

State: fixed

## Found by

The mirror tester.

## Symptom

A standby with a full disk was promoted without the last closed append, and the old primary then erased its own copy.

## Cause

That of [storage-11](storage-11.md). A promotion also did not release the reserve.

## Fix

That of [storage-11](storage-11.md). A promotion borrows the reserves as a recovery does, and fails if they are not enough.

## Test

`TestPromotionNeverDropsAnAcknowledgedWrite` in test/crash.

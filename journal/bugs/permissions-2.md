# permissions-2: a removed user's descriptor stops the size refresh for other users

State: fixed

## Found by

The permissions tester.

## Symptom

After a user with an idle descriptor was removed, other users of that file on the same mount got wrong append offsets and short copies.

## Cause

The refresh asked for the size as the opener of an arbitrary handle. The server refused the removed user, and the recall was acknowledged even so.

## Fix

The recall of an append carries the size, which ended the reported trigger. Every other refresh, such as that of a truncation, still failed. It now tries each opener until the server accepts one.

## Test

`TestRemovedOpenerDoesNotBlockSizeRefresh` in `test/permission` failed at its first truncation without the change.

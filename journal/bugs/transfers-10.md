# transfers-10: after an io_uring append spans an upgrade from the first release, later appends stay split

State: fixed

A mount of 1c02a8f can no longer be upgraded in place to this version, which ends the remaining cases.

## Found by

The tester of large transfers. The first release splits all such appends.

## Symptom

A file's only writer appended whole MiBs from an aligned buffer. Another client saw up to 16 of 16 later appends in part. No data was lost.

## Cause

A worker shows no end of a call, and such an append has no partial request. So the next append was taken for more parts of the untracked one.

## Attempts

The check of [transfers-3](transfers-3.md) for a first part now runs for every untracked request, and searches the buffers of all matches. That fixes the reported case.

If the first MiB repeats in the buffer, as with zeros, no request shows its index. A byte count cannot either, since the first release's share is unknown. Such appends stay split until one ends with a partial request.

## Test

`TestNextRingAppendAfterUntrackedAppendIsTracked` fails without the change. `appends_stay_split_after_upgrade.py` passes, and `zero_appends_stay_split_after_upgrade.py` is expected to fail.

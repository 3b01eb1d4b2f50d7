# outages-14: an abandoned page read leaves a hold

State: fixed

## Found by

The tester of caches and export rules.

## Symptom

Programs were killed in page faults during a 40 s pause of the server. Afterwards the mount kept two holds although every file had been removed, and pinged the server each second for their page lease.

## Cause

The reply to an abandoned read grants `HoldPages`. That hold ends with the file's reference or with a recall, but the kernel had already evicted the file.

## Fix

The reply to an abandoned call releases the pages of a file that has no reference.

## Test

`TestAbandonedPageReadKeepsNoHold` in `internal/mount/client` fails without the fix.

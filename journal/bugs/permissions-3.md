# permissions-3: a removed user reads new data with sendfile

State: open

## Found by

The permissions tester.

## Symptom

Through an old descriptor, if another user has brought the pages into the cache.

## Cause

`sendfile` is served from the page cache without a request.

## Attempts

None yet: there was no time.

## Test

`revoked_user_reads_through_sendfile.py`, which is expected to fail.

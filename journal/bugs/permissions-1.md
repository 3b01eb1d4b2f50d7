# permissions-1: revoking one user loses another user's stores

State: fixed

## Found by

The permissions tester, and independently the real-work tester.

## Symptom

Two users mapped a file on one mount. After the later one lost her group, the other's stores and SQLite commits were discarded.

## Cause

The kernel writes back through the handle of the latest `mmap`, and the server checked that handle's opener at each writeback.

## Fix

The server checks the opener before it grants ownership of the pages, and then accepts that owner's writeback. If the handle has lost its permission by then, the server also recalls the pages, so the next fault is checked. A mount takes ownership through a writable handle even if a reader faults, and ownership through a read-only handle permits nothing.

The kernel does not say who stored. So while a permitted user has the file open `O_RDWR`, a revoked user on the same mount can store to the pages that the former has loaded. Which kind of handle took the pages is not logged, and a restarted server assumes a writable one.

## Test

`TestRevocationAndSharedMappings`: three cases failed without the fix, and the fourth shows that a reader's fault gives a revoked writer nothing.

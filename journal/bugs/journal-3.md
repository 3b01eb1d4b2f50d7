# journal-3: a lease expiry discards stores silently

State: fixed

## Found by

The reviewer of the journal and documents.

## Symptom

A mount that was paused beyond its lease lost its dirty pages, although no other client had used the file.

## Cause

Pages of an ended session were always refused, since they might undo another client's write.

## Fix

A writeback names the session that owned its pages. The server keeps an ended session as the logged owner for a day, until another session reads or changes the file, and accepts its pages until then.

After such a use, or through a descriptor that has lost a lock, the stores must be refused. The mount then logs the file, and `msync`, `fsync` and `close` give EIO. `munmap` cannot report an error.

## Test

`TestStoresSurviveEndOfSessionUnlessAnotherClientUsedTheFile` failed without the fix.

# differences-3: file leases and process-shared mutexes stay within one client

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

LMDB hangs across machines. `epoll`, `RWF_NOWAIT` and `pathconf` differ too.

## Cause

Leases and futexes are objects of one kernel.

## Attempts

They are documented now, which is no fix.

## Test

`file_lease_is_local.py`, which is expected to fail.

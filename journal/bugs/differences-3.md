# differences-3: file leases and process-shared mutexes stay within one client

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

LMDB hangs across machines. `epoll`, `RWF_NOWAIT` and `pathconf` differ too.

## Cause

Leases and futexes are objects of one kernel.

## Attempts

The kernel rules a fix out. `fuse_file_operations` has `generic_setlease` as its `setlease` method, which sends no request, and only this kernel's `break_lease` ends a lease. `get_futex_key` identifies a shared futex by the local inode, and a wait sends no request.

## Test

`file_lease_is_local.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Locks and other coordination | wrong answer | File leases and process-shared mutexes | They work within one client only, so LMDB hangs across machines | `flock` or POSIX locks |

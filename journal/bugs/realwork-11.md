# realwork-11: read-only mappings and sendfile miss another mount's stores

State: fixed

## Found by

The real-work tester, and the reviewer of the journal and documents (journal-18).

## Symptom

A read-only user of a SQLite WAL database got 59 stale results of 60.

## Cause

Only a file that was open `O_RDWR` took part in page ownership.

## Fix

Any other page read asks for complete data. If another client is the owner, the server gives EAGAIN, and the mount repeats the read in a form that recalls the owner and takes no ownership, so readers never recall each other. The first attempt must not wait, since the kernel has its pages locked.

Cost: two more round trips after each change of owner. While the owner is unreachable, `execve`, `sendfile` and faults on that file fail as `read` does.

## Test

`TestMappings/ReadOnlyMappingSeesStores` and `SendfileSeesStores` failed without the fix. The former replaces a check that allowed the stale data.

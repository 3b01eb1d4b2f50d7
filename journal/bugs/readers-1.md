# readers-1: under `nelfs run`, a read-only host gets EROFS for names that exist

State: fixed

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

On a host that an export rule makes read-only, `nelfs run flock -s EXISTING true` exits with 73, and a shell cannot redirect to a symlink to `/dev/null`. `mkdir` and `O_EXCL` on an existing name give `EROFS` for `EEXIST`. The plain mount and a local read-only mount do neither.

## Cause

The library's ticket makes the mount answer the last lookup with "absent", and rely on the server to report a name that exists. `connection.checkRights` refuses every mutation before the walk, and the mount passes that `EROFS` on, instead of making the kernel start again with real lookups.

## Fix

After `EROFS` for a predicted mutation, the kernel walks again with real lookups.

## Test

`library_gives_erofs_on_read_only_host.py`.

# readers-1: under `nelfs run`, a read-only host gets EROFS for names that exist

State: open

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

On a host that an export rule makes read-only, `nelfs run flock -s EXISTING true` exits with 73, and a shell cannot redirect to a symlink to `/dev/null`. `mkdir` and `O_EXCL` on an existing name give `EROFS` for `EEXIST`. The plain mount and a local read-only mount do neither.

## Cause

The library's ticket makes the mount answer the last lookup with "absent", and rely on the server to report a name that exists. `connection.checkRights` refuses every mutation before the walk, and the mount passes that `EROFS` on, instead of making the kernel start again with real lookups.

## Test

`library_gives_erofs_on_read_only_host.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong answer | Under `nelfs run`, a read-only host uses `O_CREAT` or `mkdir` on a name that exists | `EROFS`, so `flock` fails | The plain mount |

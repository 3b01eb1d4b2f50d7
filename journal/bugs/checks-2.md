# checks-2: the first copy of a snapshot skips its subdirectories

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

`cp -ax`, `find -xdev` and `du -x` of a snapshot that is not mounted yet skip the content of every subdirectory, and exit with 0. `cp -a` gives the copy's root the snapshot's time, `getfattr` of the root gives `EOPNOTSUPP`, and a bind mount of it `ESTALE`.

## Cause

`stat` of the placeholder mounts nothing, and returns the index's `st_dev`. The snapshot that the next call mounts has another.

## Test

`first_copy_of_snapshot_is_incomplete.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | `cp -x`, `find -xdev` or `du -x` starts at the root of a snapshot that is not mounted yet | Its subdirectories are silently left empty | `ls` the snapshot first |

# checks-2: the first copy of a snapshot skips its subdirectories

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

`cp -ax`, `find -xdev` and `du -x` of a snapshot that is not mounted yet skip the content of every subdirectory, and exit with 0. `cp -a` gives the copy's root the snapshot's time, `getfattr` of the root gives `EOPNOTSUPP`, and a bind mount of it `ESTALE`.

## Cause

`stat` of the placeholder mounts nothing, and returns the index's `st_dev`. The snapshot that the next call mounts has another.

## Fix

A `stat` of the placeholder mounts the snapshot, unless `ls` or a shell makes it within 10 s of listing the snapshots.

## Test

`first_copy_of_snapshot_is_incomplete.py`.

# checks-13: a walk that starts at the list of snapshots skips them

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

Python's `os.fwalk` of `/.snapshots/VOLUME` finds no file in a snapshot that is not mounted yet, and reports nothing. `rsync -a` of that directory gives `ESTALE` for each, and exits with 23. `find`, `du`, `tar` and `cp -a` work.

## Cause

A process that has just listed the snapshots gets a placeholder's attributes, so that `ls -l` mounts nothing; see [checks-2](checks-2.md). The directory that it then opens has another `st_dev`.

## Fix

Only `ls` and the shells get a placeholder's attributes. Any other program's `stat` mounts the snapshot.

## Test

`walk_of_all_snapshots_skips_them.py`.

# checks-13: a walk that starts at the list of snapshots skips them

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

Python's `os.fwalk` of `/.snapshots/VOLUME` finds no file in a snapshot that is not mounted yet, and reports nothing. `rsync -a` of that directory gives `ESTALE` for each, and exits with 23. `find`, `du`, `tar` and `cp -a` work.

## Cause

A process that has just listed the snapshots gets a placeholder's attributes, so that `ls -l` mounts nothing; see [checks-2](checks-2.md). The directory that it then opens has another `st_dev`.

## Test

`walk_of_all_snapshots_skips_them.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | wrong answer | One process lists a volume's snapshots and then enters them, as `os.fwalk` and `rsync` do | It skips those that are not mounted yet, or gets `ESTALE` | Start at each snapshot |

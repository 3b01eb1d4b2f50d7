# checks-4: the standby's copy of a snapshot has later mtimes of directories

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

After the primary had stopped, a directory in a snapshot had an mtime 105 ms later than the volume ever had.

## Cause

A standby sets the logged mtimes of directories only at a checkpoint, a comparison or a takeover. The storage command copies those that its own kernel chose.

## Fix

The standby sets its directories' mtimes before it runs the storage command.

## Test

`snapshot_copies_differ_in_mtimes.py`.

# paths-2: an `execve` from a secondary thread leaks its annotation record

State: fixed

## Found by

A tester of the annotation, by reading. It was never released.

## Symptom

After 50 processes had run a program on a volume from a secondary thread, and had ended, the host's map `records` still had all 50 threads. With the main thread it had none.

The rest is from reading, since all mounts of a host share that map. It has room for 65,536 records of 1,360 bytes. A leaked one serves the next thread with its ID, so the map can fill only where `kernel.pid_max` is larger, as systemd sets it. New threads then have no annotation, and their io_uring writes give `EOPNOTSUPP`.

## Cause

`de_thread` gives the thread its leader's ID. `delete_records` runs at the exit, and deletes the record of that ID only.

## Fix

`delete_records` also runs at `sched_prepare_exec`, which precedes `de_thread`.

## Test

`TestExecFromSecondaryThreadDeletesItsRecord` in internal/mount/annotation. It found one record before the fix.

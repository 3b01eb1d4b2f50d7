# disks-11: A file that has just become immutable blocks recovery

State: fixed

## Found by

The disk tester.

## Symptom

After a write, `chattr +i` on the server and a power loss within 5 s, the start failed with `restore the data of inode N: operation not permitted`.

## Cause

Recovery cleared only the append-only flag before it repaired a file's data.

## Fix

It clears the immutable flag too, with a note that lets the next start set it again after a crash.

## Test

`TestRecoveryRestoresAnImmutableFile` in test/diskfault, and `immutable_file_blocks_recovery.py`.

# disks-8: a standby with coarser timestamps changes mtimes at a switch

State: open

## Found by

The tester of the server's storage.

## Symptom

With 128-byte ext4 inodes on the standby every mtime lost its nanoseconds. On XFS without `bigtime`, times after 2038 changed.

## Cause

A catch-up compared only the types of the file systems.

## Attempts

A standby with 128-byte inodes is refused unless the primary has them too.

XFS without `bigtime` is still accepted. It was the default until xfsprogs 5.15, so refusing it would leave existing pairs on one copy for times that builds do not use. Refusing only such a time would let any user end the mirror with `touch`.

## Test

`TestStandbyWithoutNanosecondsIsRefused` in `internal/mirror/replica`. `standby_truncates_mtimes.py` shows the rest, as an expected failure.

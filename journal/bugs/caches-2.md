# caches-2: a stat of a mapped file opens it on the owner's client

State: open

Fixed for leases. Open for inotify.

## Found by

The tester of caches, in the fix of [realwork-4](realwork-4.md).

## Symptom

A `stat` sent `SIGIO` to a program with a write lease on the file, and gave the file's watchers `IN_OPEN` and `IN_CLOSE_NOWRITE`.

## Cause

The owner opens the file to write its pages back without dropping them.

## Attempts

If the file has one user on the owner's mount, the mount looks for a lease in `/proc/locks`, and then leaves the file alone. The `stat` shows the old mtime in that case. A lease that is taken between that check and the open is still broken.

A duplicate of the program's descriptor would cause no event. It was not built: a mapping needs no descriptor, and the duplicate would delay the program's last close, which gives a false `ETXTBSY` or lock conflict.

## Test

`TestMappings/StatKeepsLeaseOfMappedFile` failed without the check. `stat_breaks_lease_of_mapped_file.py` is expected to fail with events and without a signal.

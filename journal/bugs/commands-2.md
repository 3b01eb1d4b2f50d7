# commands-2: a restarted mount does not end its predecessor's session after a volume has moved

State: fixed

## Found by

The commands and history tester.

## Symptom

A volume was added again at another path while a program used the former path. After a later kill and restart of the mount, its locks stayed for the whole lease.

## Cause

The fix of operator-11 gave the second session of a volume a random mount name, which the next process did not know.

## Fix

Such a sibling session's name has the mount's own name and the instance that its process used under that name. A `Hello` with that name and another instance ends it. A match of the prefix alone lost, since a reconnection of the former path would end the live sibling. A server of the first release still waits for the lease.

## Test

`TestNewInstanceEndsOnlyItsPredecessorsSiblings` in `internal/storage/volume`, and `restarted_mount_keeps_predecessor_locks.py`.

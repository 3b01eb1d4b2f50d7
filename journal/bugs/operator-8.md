# operator-8: A disk that is mounted late makes a catch-up skip changes

State: fixed

## Found by

The operator tester.

## Symptom

The standby was in sync without a change to an ACL. After a failover, a revoked user could read the file.

## Cause

The server ran on the directories below the mountpoint, and wrote the `pairing` file by path, so into the disk that was mounted over them. The file did not name its own replica. The stale replica then took files with an older ctime as equal.

## Fix

The file is written through the open state directory, and names its replica. A standby also checks every second that its paths lead to the directories that it has open, and otherwise opens them again. Cost: version 1 of the file is ignored, so the first catch-up after the upgrade compares all data.

## Test

`TestPairingBelongsToOneReplica` in `internal/storage/volume`. `TestStandbyStopsWhenItsStateDirectoryIsReplaced` in `internal/mirror/replica`.

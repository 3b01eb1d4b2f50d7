# permissions-8: a workstation-local group gives false EACCES

State: fixed

## Found by

The permissions tester.

## Symptom

A process with a group that the server does not grant gets EACCES on an allowed path that leaves the volume, as through a covering mount.

## Cause

The server's check with the claimed groups reports a denial without any entry. The mount took that for a denial of the first component, although it was for a file that the kernel never reaches.

## Fix

Such a reply answers no lookup, unless only one name was looked up. The mount asks again for each component, so a denial at the first component of a longer path costs a second round trip.

## Test

`TestDroppedGroupDeniesNoPathThroughCoveringMount` in `test/permission`, and `local_group_causes_false_eacces.py`.

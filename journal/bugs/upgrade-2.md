# upgrade-2: after an upgrade, another client's rename detaches a mount on a file

State: fixed

## Found by

The upgrade tester.

## Symptom

A file was bind-mounted over a file of a volume. After `nelfs upgrade`, another client renamed the covered file: the mount was gone, and a write to the new name overwrote the covered file.

## Cause

The handoff does not carry the table of attachments, and nothing rebuilt it. A lookup of a file scans only if the table has the file.

## Fix

The successor scans before it serves, and makes the periodic scans due. The periodic scan alone would leave the first second unprotected. The upgrade's pause grows by one scan of `/proc` for each volume in use.

## Test

`TestFileMountSurvivesRemoteRenameAfterUpgrade` in `test/workstation`.

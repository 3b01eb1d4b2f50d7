# upgrade-3: after an upgrade, a working directory stops following another client's move

State: fixed

## Found by

The upgrade tester.

## Symptom

After `nelfs upgrade`, a `mkdir` of an existing ancestor of a working directory, and another client's move of that ancestor, `getcwd` and `..` kept the old location.

## Cause

Imported nodes had `isUsed` false, although the kernel has their dentries. The `mkdir` reserved the node, so the refresh's lookup retired it instead of moving its dentry.

## Fix

The successor marks every imported node as used.

## Test

`TestWorkingDirectoryFollowsRemoteMoveAfterUpgrade` in `test/workstation`.

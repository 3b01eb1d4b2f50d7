# permissions-21: the library ignores a detached read-only mount

State: fixed

## Found by

The permissions tester.

## Symptom

`access(W_OK)` succeeds in a read-only bind mount after `umount --lazy`.

## Cause

The mount process reads only its own mount table.

## Fix

The upcall now names the mount ID of its base, and the mount declines an ID that is not in its table. A channel already did. A false ID misleads only its sender.

## Test

`TestUnusualProcessStatesGiveLocalResults` in test/preload; `library_ignores_detached_mount.py`.

# disks-2: a directory whose inode cannot be read lists as empty

State: fixed

## Found by

The tester of the server's storage. The release has it too.

## Symptom

A subdirectory mount listed as empty, with success, and its files gave `ENOENT`. The server's own file system gave `EIO`.

## Cause

The `ESTALE` of [disks-1](disks-1.md) reached the mount, which takes it for a removed directory.

## Fix

That of disks-1.

## Test

`TestUnreadableInodeDoesNotCountAsRemoved` in `test/crash`, and `read_error_shows_empty_directory.py`.

# redo-6: chattr +i on a directory that has just changed stops the standby

State: fixed

## Found by

The recovery tester.

## Symptom

A file was created in a directory, which became immutable on both servers 1 s later. The standby stopped with "operation not permitted", also after a restart.

## Cause

A standby sets the mtimes of directories at its next checkpoint or promotion. Since the fix of storage-1, EPERM there was an error.

## Fix

An immutable directory keeps the mtime that it has, as in the release. That can differ from the mtime on the primary by the delay of the standby.

## Test

`TestStandbyAcceptsADirectoryThatBecameImmutable` in internal/mirror/replica.

# core-8: An append that gives ENOSPC advances the mtime, and a restart sets it back

State: fixed

## Found by

The core tester.

## Symptom

A failed append moved the mtime, and a kill within 2 s moved it back.

## Cause

The kernel sets the mtime before it finds the disk full. The file kept its mark, with the earlier mtime, which recovery restored.

## Fix

A write that wrote nothing, and a failed plain `fallocate`, give the file its prior mtime again. An append-only file has no mark, and keeps the kernel's.

## Test

`TestFailedExtensionKeepsTheModifyTime` in test/diskfault.

# journal-19: On XFS, a new file can lose its security label in a power loss

State: fixed

## Found by

A review of the journal. It was never reproduced: no test machine has a security module that labels files.

## Symptom

By the kernel's source, a directory, symlink or device can survive without its label.

## Cause

XFS commits the label after the name (`xfs_generic_create`), and recovery inspected only ACLs.

## Fix

If the parent has an SELinux or Smack label and the new file has none, redo removes the file and makes it again.

## Test

`TestRedoRepeatsACreationThatLacksItsSecurityLabel` in test/crash checks that the file is made again. It cannot check the label.

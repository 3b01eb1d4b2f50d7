# mapping-2: an unlock discards a direct read into a shared mapping

State: fixed

## Found by

The mapping tester.

## Symptom

Pages that an `O_DIRECT` read was filling stayed zero if another process released a lock on the file.

## Cause

The writeback before an unlock (realwork-10) was an invalidation, which drops pinned pages too (mount-1).

## Fix

The mount duplicates the caller's descriptor with `pidfd_getfd`, and closes the duplicate. `fuse_flush` writes the pages back and keeps them. `sync_file_range` lost, since it would consume the error that the program's own `fsync` must get.

If the descriptor cannot be duplicated, the unlock still drops the pages. So do a `chmod` that sets a setuid bit, and a fault on a nearly full volume. Those remain triggers of mount-1.

## Test

`TestUnlockKeepsPages` failed without the fix.

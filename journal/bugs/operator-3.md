# operator-3: After a restore, a subdirectory mount lists as empty

State: fixed

## Found by

The operator tester, and the permissions tester (permissions-14).

## Symptom

After either documented restore, a mount of a subdirectory, or a working directory, listed as empty with success.

## Cause

The new history has a new secret, so the server answered the old references with ESTALE. The mount takes a directory's ESTALE for its removal.

## Fix

A reference that fails authentication now has `StatusUnauthentic`. The mount gives EIO for it, and looks its subdirectory up again if that is what failed. Mounts of the first release get EIO from the server, so they show an error until they are upgraded or mounted again.

Passing ESTALE to the program lost: five places in the mount interpret it as a removal, and each would have needed the status.

## Test

`TestMountsShowARestoredVolumeOrAnError` in test/deploy.

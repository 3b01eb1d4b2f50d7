# mirror-9: A kill in a catch-up's checkpoint leaves files that cannot be opened

State: fixed

## Found by

The mirror tester.

## Symptom

The standby counted as in sync. After a switch, new files gave ESTALE by name.

## Cause

The alias index is committed before the checkpoint. After a crash between the two, the older checkpoint hid one of a newer alias's two keys. A catch-up has no log that would bind both again.

## Fix

Loading a checkpoint removes such an alias whole, so the next catch-up creates the file again. A catch-up also repairs an alias with one key, which the first release may have stored.

## Test

`TestRestoreWithALaterIndexKeepsBothDirectionsEqual` in `internal/storage/tree`. `TestCopyRepairsAnAliasWithOneKey` in `internal/mirror/treecopy`.

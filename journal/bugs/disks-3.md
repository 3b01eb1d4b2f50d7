# disks-3: one read error makes an in-sync standby skip a `removexattr`

State: fixed

## Found by

The tester of the server's storage. The release has it too.

## Symptom

The standby failed one read of an xattr block and stayed in sync. After a switch the attribute was back.

## Cause

`hasXattr` took every error for an absent attribute, so redo took the removal for applied. The check of a new file's inherited ACLs and labels used it too, and could have removed the file.

## Fix

It returns any error that does not follow from its arguments. The standby then stops and catches up, and a recovery fails and is tried again.

## Test

`read_error_skips_xattr_removal.py`, which showed the bug in 2 of 2 runs before the fix.

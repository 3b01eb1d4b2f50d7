# disks-9: recovery drops an unlink in an fscrypt directory that is still locked

State: fixed

## Found by

The tester of the server's storage. The release has it too.

## Symptom

After a power loss the server started before the key was added. It recovered without a warning, and a removed file was back.

## Cause

Without the key every plain name gives `ENOENT`, so redo took the unlink for applied.

## Fix

Redo checks the key of each encrypted directory whose names it changes, with an `O_TMPFILE` open, which covers both versions of policy. Without the key the start fails, names the remedy, and is tried again.

## Test

`locked_fscrypt_directory_drops_unlink.py`, which showed the bug in 2 of 2 runs before the fix.

# permissions-26: fs.protected_symlinks is misapplied behind a local symlink

State: open

## Found by

The permissions tester.

## Symptom

An inner symlink is denied, and a final one is allowed.

## Cause

The mount decides by the path argument, which lacks the targets of symlinks outside the volume.

## Attempts

None yet: there was no time.

## Test

`protected_symlinks_misapplied.py`, which is expected to fail.

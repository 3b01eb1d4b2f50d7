# permissions-26: fs.protected_symlinks is misapplied behind a local symlink

State: fixed

## Found by

The permissions tester.

## Symptom

An inner symlink is denied, and a final one is allowed.

## Cause

The mount decides by the path argument, which lacks the targets of symlinks outside the volume.

## Fix

The caller's kernel stack decides: `pick_link` applies `may_follow_link` only with `WALK_TRAILING`, which `link_path_walk` never passes. The stack is read only for another user's symlink in a directory that may be sticky. The path still decides on a kernel without stacks.

## Test

`TestProtectedSymlinksBehindOutsideSymlink` in internal/mount/fusefs; `protected_symlinks_misapplied.py`.

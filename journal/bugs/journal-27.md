# journal-27: a racing rename escapes a denying group

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A group that the server drops, and that denies access, can be missed.

## Cause

The two checks are separate walks, and the first counts only EACCES. `link` itself ran only without the dropped group, so `fs.protected_hardlinks` missed it too.

## Fix

The first walk records each file with its mode and group. If the second reaches another file, and a dropped group can deny access to that, both are repeated; after 16 times the call gives EACCES. A mutation of such a caller walks every component. `link` checks its source with the claimed groups.

Repeating after any difference lost: a caller with one workstation-local group could starve beside a loop of renames.

A descriptor that survived `chmod 000` still fails once its opener loses any group, as docs/reference/security.md specifies.

## Test

`TestDroppedGroupDeniesDuringRenames`, which without the fix failed in one of two runs, and `TestDroppedGroupDeniesHardLink` in test/permission.

# callers-8: ".." in a symlink's target skips the search permission if the path has the same name

State: open

## Found by

The tester of callers, in the fix of [permissions-12](permissions-12.md).

## Symptom

`chmod` of `data/link` succeeded, although its target was `data/../file` and `data/data` was private.

## Cause

The mount took the target's `data` for the one in the path argument, which no dot follows.

## Attempts

Fixed for symlinks in the volume: a target with an inner dot becomes the rest of the plan.

The mount never sees the target of a symlink outside the volume. To cover that, it would have to read the caller's kernel stack, or ask for the search permission, at every directory of every path. That was not built, since [journal-26](journal-26.md) leaves a way around this check anyway.

Fixed for all symlinks where there is the request's [annotation](../request-annotation.md), which has the text that the kernel is walking.

## Test

`checkDotAfterKnownName` in test/conformance asserts both parts; `repeated_name_skips_search_permission.py` passes. `outside_symlink_skips_search_permission.py` has the symlink outside the volume, and passes. `outside_symlink_without_annotation.py` runs it on Linux 6.1, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | Before Linux 6.12 or without BPF, a symlink outside the volume has `..` after a name that the path repeats | No search permission is needed there | Protect the files themselves |

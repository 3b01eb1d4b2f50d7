# caches-4: a working directory does not follow a move that its last visitor cannot search

State: open

## Found by

The tester of the kernel's caches.

## Symptom

`getcwd` and `..` keep the old parent for good, also for another user who could search the new path. The same was seen once at 2,100 levels.

## Cause

The mount looks the new path up as the user who entered the directory last, and stops at EACCES. The walks over the recorded names end after 2,048 levels.

## Fix

When the mount's own lookup gets EACCES, it sends `locate` with that name. The server answers if the user can reach the same directory from the working directory through `..`, as on a local disk. The walks detect loops and have no depth limit.

The bug remains if a directory of the new path can be reached from neither end, that is, between two unsearchable ones. The mount could be given that one too, but the kernel follows a leading `..` without a permission check ([journal-26](journal-26.md)), so the user would gain access to it. A server of the first release ignores the name.

## Test

`checkMoveIntoPrivateDirectory` in `test/conformance`, and `TestWatchCoversAncestorsAtAnyDepth` in `internal/mount/fusefs`. A move above 2,049 real levels also failed before and passed after, but takes 20 s and was not kept. `checkMoveBelowSeparatePrivateDirectoriesIsMissed` asserts the rest. `move_into_private_directory_missed.py` shows it, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | Another client moves a working directory below two directories that its last visitor cannot search, with a third between them | `getcwd` and `..` keep the old parent | `cd` again |

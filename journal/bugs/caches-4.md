# caches-4: a working directory does not follow a move that its last visitor cannot search

State: open

## Found by

The tester of the kernel's caches.

## Symptom

`getcwd` and `..` keep the old parent for good, also for another user who could search the new path. The same was seen once at 2,100 levels.

## Cause

The mount looks the new path up as the user who entered the directory last, and stops at EACCES. The walks over the recorded names end after 2,048 levels.

## Attempts

None: it was found too late. The mount could try each of the directory's users, and then a temporary name, as it does for a directory with mounts.

## Test

`checkMoveIntoPrivateDirectoryIsMissed` in `test/conformance` asserts the difference.

# paths-6: a slash after a symlink skips the search permission of its target's final dot

State: fixed

## Found by

The tester of caches and export rules, in a comparison of random calls with the export. Release 06d6d31 has it too.

## Symptom

With `link -> private/.`, `stat("link/")` succeeded for a user who may not search `private`. A local disk gives `EACCES`. It showed only what `stat("private")` shows.

## Cause

The kernel sends no request for ".", so the mount checks the search permission where its route ends with one. When it followed a symlink, the path's final slash replaced the target's ending.

## Fix

The stronger of the two endings stays.

## Test

`TestFollowedRouteEqualsSubstitutedPath` in `internal/mount/pathwalk` fails without the fix.

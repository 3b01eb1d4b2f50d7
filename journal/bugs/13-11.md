# 13-11: watches, io_uring and root bypass permission checks

State: open

## Found by

The first review of the release.

## Symptom

inotify needed no read permission, io_uring used old groups, and uid 0 needed no capabilities.

## Cause

None of the three is in a FUSE request.

## Attempts

All are checked now; see [caller-privileges.md](../caller-privileges.md). A watch on `.`, a descriptor or a volume's root causes no request at all, and stays unchecked: `inotify_find_inode` calls `path_permission` with `MAY_READ`, for which `fuse_permission` sends nothing.

## Test

`TestWatchNeedsReadPermission`, `TestIOURingUsesSubmitterGroups` and `TestRootHasOnlyItsCapabilities` cover the fixed part. `checkWatchOfDescriptorNeedsOnlySearchPermission` in `test/conformance/differences_test.go` asserts the difference. `watch_of_descriptor_skips_read_permission.py` shows the watch, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | An inotify or fanotify watch on `.`, a descriptor or a volume's root | No read permission is needed | No search permission for others |

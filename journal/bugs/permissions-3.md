# permissions-3: a removed user reads new data with sendfile

State: open

## Found by

The permissions tester.

## Symptom

Through an old descriptor, if another user has brought the pages into the cache.

## Cause

`fuse_splice_read` calls `filemap_splice_read` despite `FOPEN_DIRECT_IO`, and that sends no request for a cached page.

## Attempts

The kernel rules a fix out: all descriptors of an inode share its pages, and the mount sees only the READ that fills one. Refusing that READ while a removed user has the file open would deny the other users, and an inode for each user would break their shared mappings.

Linux has since changed `fuse_splice_read` to use `copy_splice_read` for such files, so that each `sendfile` is a checked READ. The source of 6.12.124 has that change; the 7.3 build of the tests still shows the bug.

## Test

`revoked_user_reads_through_sendfile.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A user is removed | `sendfile` on an old descriptor reads what others have cached | End that user's processes |

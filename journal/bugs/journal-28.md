# journal-28: a change to the group file through a mapping can be missed

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The revocation does not apply. A rewrite in place gives false EACCES for a moment.

## Cause

The server compares the file's attributes. Only the first store to a dirty page faults and sets them.

## Attempts

Fixed on file systems with writeback: before it reads a file, the server starts its writeback with `sync_file_range`, which write-protects the pages (`folio_clear_dirty_for_io`). So each later store faults and sets the timestamps. It waits for the disk only if `cachestat` shows a page that is still dirty, or before Linux 6.5.

tmpfs has no writeback and no `page_mkwrite`, and overlayfs does not pass `sync_file_range` down. Comparing the content on every call would read up to 100 MB. A read lease would show a writable mapping, but makes the `O_NONBLOCK` opens of `useradd` fail.

During a rewrite in place the file really lacks the user, as it does for the server's own `getpwuid`.

## Test

`TestStoreToMappedGroupFileAppliesToNextCall` in internal/state/identity covers the fixed part. `TestStoreToGroupFileOnTmpfsIsMissed` asserts the rest. `store_to_group_file_is_missed.py` shows it on a running server, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A passwd or group file on tmpfs or overlayfs is changed through a mapping | The change can be missed | Replace the file |

# journal-43: a removed directory's descriptor shows old attributes

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`fchmod` on it gives ENOENT.

## Cause

A directory cannot have a hidden link.

## Attempts

None: it was the least harmful of the open bugs. A fix needs the server to keep each removed directory that is open somewhere, as it keeps unlinked files. `vfs_link` refuses directories, so it would have to rename the directory into the orphan directory in place of `rmdir`, which changes the log's records and their recovery.

## Test

`checkRemovedDirectoryIsReadOnly` in `test/conformance/differences_test.go` asserts the difference. `removed_directory_keeps_old_attributes.py` shows it, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | A removed directory's descriptor | Old attributes, and `ENOENT` from `fchmod` | |

# journal-22: a revoked user keeps locks and mapped pages

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

The locks go on blocking others.

## Cause

A revocation only refuses later calls.

## Attempts

Pages: the kernel rules a fix out. All mappings of an inode share its pages, and `filemap_map_pages` maps a cached one without a request. A recall would only last until a permitted user loads the page again.

Locks: possible, and not built. A lock record has no uid, and the server learns of a removal only at that user's next call. It also cannot tell a removal from a passwd file that is being rewritten, or from a directory outage. Ending locks then would let a second writer in while the first still relies on its lock, and the first's calls succeed again a moment later: a lost SQLite commit in place of a wait. A safe version needs a fence for each lock owner, where today's is for a whole session. `nelfs locks` shows the holder, whose process must be ended.

## Test

`removed_user_keeps_lock.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A user is removed | The user keeps locks and mapped pages | End that user's processes |

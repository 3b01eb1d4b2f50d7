# pages-3: a mount that dies under a write lock makes faults fail on every client

State: open

## Found by

The mapping tester, as a cost of the fix of [realwork-10](realwork-10.md).

## Symptom

After a mount has died in an SQLite write transaction, every connection to that database gets `SIGBUS`, new ones too, until the file has no lock. The first release let them go on, and could lose commits.

## Cause

The dead program may have reported a commit whose index was only in its pages. SQLite rebuilds that index only if it finds no lock, and an idle connection keeps one.

## Attempts

None was built. These were examined:

| Option | Why it lost |
|---|---|
| Fail only the mappings that predate the death | A new connection would use the old index, and overwrite the commit |
| End the survivors' locks, so that a new connection recovers | A reader in a transaction would lose its lock silently, and a checkpoint could change its pages |
| Fail only if the owner had stored | A store sends no request |

## Test

`TestStoresLostUnderWriteLockFailFaultsUntilFileIsUnlocked` asserts this behavior. `dead_sqlite_writer_crashes_new_readers.py` shows it with SQLite, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | error or delay | A mount dies while it has a write lock on a mapped file, as in an SQLite transaction | Page faults on that file give `SIGBUS` on every client, until it has no lock | Close all its users, idle ones too |

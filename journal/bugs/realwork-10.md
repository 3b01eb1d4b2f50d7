# realwork-10: SQLite in WAL mode loses commits when a mount dies or the server reboots

State: fixed

## Found by

The real-work tester.

## Symptom

After the writer's mount was killed or stopped, or the server was down for 32 s, another mount's connection saw none of 20 commits, and its next commit overwrote them or corrupted the database.

## Cause

The commit's WAL index was a dirty page on the writer's mount. It was lost with that mount, or with a writeback that timed out (mount-3). The survivor still had its lock, so SQLite ran no recovery.

## Fix

1. An unlock or a downgrade first writes back the file's pages (see mapping-2).
2. A stopping mount waits for its writeback. It used to wait 0.5 s for each file.
3. The first page of a file is dropped and written last.
4. If a session ends as the page owner with a write lock on the file, page reads give EIO until the file has no lock. The survivors get `SIGBUS`, and the next connection recovers from the WAL. The log and the checkpoints carry this as two special values of `PageOwner.Session`.

Step 1 passes the tester's script, whose connections are idle. Killing the mount of a busy writer showed the need for the others. With step 1, 4 of 60 kills lost commits, and one of those corrupted the database: the header had arrived without its hash table. With step 3, 1 of 60 lost one commit, since SQLite ignores the failure of its last unlock. With step 4, none of 100 did.

Cost: each unlock of a mapped file starts a thread and waits for the writeback. 78 of those 100 kills ended the surviving connection, and an idle one that keeps its lock makes new ones fail until it is closed.

Failing the survivors after every death of an owner lost: the server cannot tell whether an idle owner has stores, nor, without locks, when the survivors have gone. So stores that no lock on the same file covers are still lost with their workstation, and only its own programs are told.

## Test

`TestStoresUnderLockSurviveTheirMount`, `TestStoresSurviveStopOfTheirMount`, `TestStoresLostUnderWriteLockFailFaultsUntilFileIsUnlocked` and `TestFirstPageIsWrittenLast` each failed without their step.

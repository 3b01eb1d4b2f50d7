# journal-44: inotify, FIFOs and sockets stay within one client

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`F_GETLK` also gives PID 0 for another client.

## Cause

They are objects of one kernel.

## Attempts

The kernel rules a fix out. `fs/fuse` has no notification that calls `fsnotify`, `fifo_open` gives a FIFO a pipe of this kernel, and `unix_find_bsd` looks a socket up by its local inode. For another client's lock, `convert_fuse_file_lock` accepts only a PID of this host, and any other than 0 would name an unrelated process.

## Test

`checkInotifyIsLocal`, `checkFIFOsAndSocketsAreLocal` and `checkLockOwnerOnOtherMount` in `test/conformance/differences_test.go` assert the differences. `inotify_fifo_and_socket_are_local.py` shows the first three, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Locks and other coordination | wrong answer | FIFOs, sockets and inotify | They work within one client only | Poll |

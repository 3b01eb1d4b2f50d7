# journal-49: the differential test accepts 23 substitutions of an errno

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

They can hide a wrong error.

## Cause

The kernel's checks precede the request.

## Attempts

The kernel makes these checks before it sends a request (`may_delete`, `may_open`), so the mount cannot change their order. For the eight pairs in which `unlink`, `rmdir` or `rename` gives `EISDIR` or `ENOTDIR`, the test repeats the call as root on the local disk, and requires the mount's errno. The other pairs still hide a wrong choice between their two errnos.

## Test

`TestAgainstLocalDisk` lists the pairs in `permutedErrnos`, and requires that both sides fail and change nothing. `errno_of_second_reason.py` shows two of the substitutions, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | A call has two reasons to fail | The comparison with a local disk accepts either errno | |

# journal-49: the differential test accepts 23 substitutions of an errno

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

They can hide a wrong error.

## Cause

The kernel's checks precede the request.

## Attempts

The kernel makes these checks before it sends a request (`may_delete`, `may_open`), so the mount cannot change their order. Repeating each such call as root on the local disk would confirm the second reason for about half of the pairs. That is not built: there was no time.

## Test

`TestAgainstLocalDisk` lists the pairs in `permutedErrnos`, and requires that both sides fail and change nothing. `errno_of_second_reason.py` shows two of the substitutions, and is expected to fail.

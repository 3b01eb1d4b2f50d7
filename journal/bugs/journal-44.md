# journal-44: inotify, FIFOs and sockets stay within one client

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`F_GETLK` also gives PID 0 for another client.

## Cause

They are objects of one kernel.

## Attempts

None yet: there was no time.

## Test

`checkInotifyIsLocal` in `test/conformance/differences_test.go` asserts the difference.

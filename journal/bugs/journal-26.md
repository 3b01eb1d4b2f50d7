# journal-26: a leading "." or ".." needs no search permission

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`fstatat(fd, "..")` succeeds in another user's 0700 directory.

## Cause

`fuse_permission` sends no request.

## Attempts

None yet: there was no time.

## Test

`checkLeadingDotNeedsNoSearchPermission` in `test/conformance/differences_test.go` asserts the difference.

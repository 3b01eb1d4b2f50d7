# realwork-5: `sendfile` delivers NUL bytes from a growing log

State: fixed

## Found by

The real-work tester.

## Symptom

5,592 of 584,616 bytes that followed an appender were zeros.

## Cause

A short READ pads the last page with zeros, and a larger size exposed them before the page was dropped.

## Fix

Every size is announced first, so that the padded page is dropped and a short READ in progress is repeated ([kernel-state-refresh.md](../kernel-state-refresh.md)). The script found none among 662,139 bytes. [client-5](client-5.md) was another route to the symptom.

## Test

`TestCopiesOfGrowingFileHaveItsDataAndSize` in `test/fault`, and `FollowerSeesOnlyWrittenBytes` of `TestAppend` in `test/conformance`.

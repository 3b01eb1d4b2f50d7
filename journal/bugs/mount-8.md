# mount-8: `sendfile` gives the end of the file for appended bytes

State: fixed

## Found by

The mount tester, and independently the history tester.

## Symptom

After another client's append had returned, `sendfile` returned 0: beside a local overwrite (10 of 300), after an open that overlapped the append (8 of 300), and after reopening an `O_PATH` descriptor (3 of 3).

## Cause

The refresh gave up after three discarded lookups, an open made up for a missed one only in the background, and an open without a lookup got no size.

## Fix

A refresh raises the size with a notification, and every open confirms it before it returns ([kernel-state-refresh.md](../kernel-state-refresh.md)). The script finds no stale size with any of its four triggers. [history-12](history-12.md) has further cases.

## Test

`TestSizesAreCurrentWithManyClients` and `TestCopiesOfGrowingFileHaveItsDataAndSize` in `test/fault`; `TestStoreToRemoteAppendSurvivesOwnOverwrites`.

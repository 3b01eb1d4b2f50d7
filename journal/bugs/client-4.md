# client-4: `link` beside another client's append leaves the old size

State: fixed

## Found by

The client tester, and independently a reading of the fix for [history-12](history-12.md).

## Symptom

After both calls had returned, `sendfile` ended before the acknowledged record in 202 of 7,837 rounds.

## Cause

`create_new_entry` applies the attributes of a LINK reply unconditionally.

## Fix

LINK takes the steps of SETATTR in `prepareReset`. Afterwards none of 24,589 rounds was short.

## Test

`TestLinkReplyKeepsStoreToRemoteAppend`.

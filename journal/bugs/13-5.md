# 13-5: A rename on the server misdirects later calls

State: fixed

## Found by

The review of the first release.

## Symptom

After `mv shot shot.old; mkdir shot` in the export, clients kept using `shot.old`, and nothing reported it.

## Cause

The server remembered paths on the assumption that it is the only writer.

## Fix

It was fixed in d873b26; see ../foreign-writers.md. fanotify shows changes of other processes, the server then drops what it remembers, and `status` names the writer.

## Test

`TestCallsFollowChangesMadeOnTheServer` and `TestStatusReportsForeignWriter` in test/operate.

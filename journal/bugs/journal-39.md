# journal-39: a death just after an upgrade leaves no watchdog

State: fixed

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

If the successor died between the commit and the start of its watchdog, nothing dropped its pages or aborted its connections.

## Cause

The watchdog started after the report on which the predecessor stops its own.

## Fix

The successor starts its watchdog after the commit, and before it serves or reports. Until that report the predecessor's watchdog runs, and a successor that serves nothing cannot block on a page. Starting it before the commit lost: a predecessor that kills its successor and resumes would have its connections aborted. The cost is one process start in the upgrade's pause.

## Test

`TestSuccessorHasAWatchdogWhenTheUpgradeReturns` in `test/workstation`.

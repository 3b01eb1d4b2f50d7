# journal-7: TestCrashesDuringRandomSequences failed once

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Its output was lost.

## Cause

Unknown.

## Attempts

500 more faults did not repeat it. It failed at a load average of 300, where its former limit on speed, [ci-8](ci-8.md), is a likely cause. Without the output that cannot be shown.

## Test

`make test-crash`. No script can show a failure whose output and cause are unknown.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | `TestCrashesDuringRandomSequences` | It has failed once, for an unknown reason | |

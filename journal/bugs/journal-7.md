# journal-7: TestCrashesDuringRandomSequences failed once

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Its output was lost.

## Cause

Unknown.

## Attempts

500 more faults did not repeat it.

## Test

`make test-crash`.

# journal-17: a stopped guest clock lets a former primary answer

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

If a hypervisor stops the clock during a pause, a deposed primary can answer reads for 1.7 s, and a call that timed out can take effect late.

## Cause

Leases and deadlines rely on the guest's clock.

## Attempts

None. It comes from reading, and was not reproduced.

## Test

None yet.

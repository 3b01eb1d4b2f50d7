# journal-30: any server can change any volume's etcd record

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Also, every enrolled workstation can mount every volume.

## Cause

Certificates carry a role and no list of volumes.

## Attempts

None yet: there was no time.

## Test

None yet.

# volumes-2: A disk from before an accepted rollback is served as current

State: fixed

## Found by

The volume tester.

## Symptom

After a restore and `accept-rollback`, a client wrote new data. The server then started with the former disk, and served its old data to that client.

## Cause

`accept-rollback` makes a new secret and replica ID. So the former disk could verify no later witness, and the stored witness of its own history had been overwritten.

## Fix

`accept-rollback` leaves a marker. At the next start the server appends the former history's last witness to a second file, and it refuses an unmirrored disk that can verify any line there. Refusing every disk of another replica ID lost: a volume that has moved away and back has one too.

Like the stored witness, this needs the server's system disk ([journal-4](journal-4.md)).

## Test

`TestDiskFromBeforeAnAcceptedRollbackIsRefused` in test/diskfault, and `disk_of_earlier_history_is_served.py`.

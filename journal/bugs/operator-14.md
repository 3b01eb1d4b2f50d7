# operator-14: Swapped disks serve each other's volumes

State: fixed

## Found by

The operator tester.

## Symptom

Two disks that were mounted at each other's paths were served, and cleaning one volume deleted the other's files.

## Cause

A state directory did not record its volume.

## Fix

The file `volume` in the state directory has NAME@ID. Serving, following, `force-primary` and `accept-rollback` check it first. `accept-rollback` accepts another ID under the same name, since a snapshot may predate `volume add --keep-state`.

State of the first release lacks the file and gets it at its first start, so a swap at that very start is not detected. A client's witness cannot replace the file: after a legitimate restore it is foreign too.

## Test

`TestServerRefusesAnotherVolumesDisk` in test/deploy.

The new file changed the inode numbers in the simulation, and seed 60 then met an error of the harness. It replayed a whole connection to a primary that had never seen its successor, including a reassertion that answered another Welcome. No network can do that, so that fault now requires the same period of service.

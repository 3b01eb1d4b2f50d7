# operator-4: A mount attaches to another volume that reuses the name

State: fixed

## Found by

The operator tester.

## Symptom

After `volume remove` and a `volume add` of the same name at another path, the old mount listed and deleted the new volume's files. A mount of the whole namespace did not show the new path while the old one was in use.

## Cause

Routes and sessions were keyed by the name alone.

## Fix

`Hello` has the path at which the volume was mounted. The server refuses another path unless the client has seen this history, as after `--keep-state`. The ID cannot decide: a restored archive has a new one, and must be served at the old path. A check in the mount alone lost, because its map may be older than the server's. A mount process can now have two sessions for one name.

Mounts of the first release send no path, so the fix needs their upgrade. Maps that are written by hand are not checked, since hosts may have different ones.

## Test

`TestMountRefusesAnotherVolumeOfTheSameName` in test/deploy.

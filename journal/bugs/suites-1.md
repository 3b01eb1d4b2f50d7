# suites-1: A mount asks a hung server for the map twice in a row

State: fixed

## Found by

`move_with_paused_server_loses_locks.py`, in the long set of reproductions.

## Symptom

With one of five servers paused, `volume move` between two others failed after 90 s: "the mounts of 1 hosts do not know the new server". Nothing was switched or lost.

## Cause

A mount's wait for the map at a hung server ends after 70 s. The next request went to a random server, so with N servers it went to the same one with probability 1/N, and took another 70 s. Release 06d6d31 has the same code.

## Fix

After a failure, a mount asks another server.

## Test

`TestFailedMapRequestIsRepeatedAtAnotherServer` in internal/cluster/control.

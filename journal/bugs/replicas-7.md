# replicas-7: a repeated drain takes an unfinished move for a mirrored volume

State: fixed

## Found by

The tester of the replicas.

## Symptom

After an interruption, `server drain` exits with "no other server offers a disk". If a second server offers one, it copies the volume again, and leaves it mirrored on both.

## Cause

`drainVolume` chooses between a move and a replacement by the number of servers in the map, which is two during a move.

## Fix

The map records the target of a drain's move in `move_target`.

## Test

`repeated_drain_mirrors_unmirrored_volume.py`.

# replicas-7: a repeated drain takes an unfinished move for a mirrored volume

State: open

## Found by

The tester of the replicas.

## Symptom

After an interruption, `server drain` exits with "no other server offers a disk". If a second server offers one, it copies the volume again, and leaves it mirrored on both.

## Cause

`drainVolume` chooses between a move and a replacement by the number of servers in the map, which is two during a move.

## Test

`repeated_drain_mirrors_unmirrored_volume.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | error or delay | `server drain` is interrupted while it moves an unmirrored volume, and is repeated | It fails, or leaves that volume mirrored on two other servers | Complete the move with `volume move` first |

# programs-1: a new process that is killed during its kernel probe leaves the mount suspended

State: fixed

## Found by

The tester of the clients.

## Symptom

The new process of `nelfs upgrade` got SIGKILL while it probed the kernel. It never exited, and the old process, which waits for that, never resumed. An upgrade from a binary on the mount itself caused such a kill.

## Cause

The probe called its own detached mount from a thread that shared the descriptor table. That thread waited unkillably for a reply, and kept `/dev/fuse` open, so the connection never ended.

## Fix

The probe runs on a thread with a private table, as refreshes do. A mount refuses a new binary that is below its own mountpoint.

## Test

`killed_successor_blocks_mount.py`, which hung in 6 of 6 runs before the fix, and `TestUpgradeRefusesABinaryOnItsOwnMount`.

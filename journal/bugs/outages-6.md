# outages-6: an unlock with dirty pages waits for two timeouts

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

In an outage, `F_SETLKW` with `F_UNLCK`, a downgrade to a read lock, and `flock(LOCK_UN)` gave `ETIMEDOUT` after 50 s if the file had dirty mapped pages. 06d6d31 took 25 s.

## Cause

The mount first waits for the writeback, and then sends the unlock. These calls arrive as `FUSE_SETLKW`, whose thread had no time limit since it may wait for a lock. So the unlock got a timeout of its own, once calls no longer failed at once.

## Fix

Each attempt of a lock wait has a time limit. The wait between attempts has none.

## Test

`TestUnlockWithDirtyPagesEndsInTime` in `test/fault`, and `unlock_with_dirty_pages_exceeds_timeout.py`.

# callers-6: an upgrade fails io_uring requests at the file position

State: fixed

## Found by

The tester of the mount's callers.

## Symptom

About every second `nelfs upgrade` gave a request `EOPNOTSUPP`.

## Cause

The request had started with a stale position, which the successor did not know.

## Fix

The handoff carries the stale offsets and the lost position.

## Test

`upgrade_fails_io_uring_writes.py`. `TestHandoffConsidersEveryField` lists the fields.

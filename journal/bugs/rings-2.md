# rings-2: a later part of an io_uring transfer is taken for a request at the file position

State: fixed

## Found by

The tester of io_uring.

## Symptom

After requests of 1 MiB at offset −1 and at offset 0, the later parts of a longer one at offset 0 were executed at the file position, with the full count. Data and position are now right, but the count is short. The first release has the full count and the right data.

## Cause

The shorter entry at offset 0 makes the second part uncertain, and its only match is the completed entry at offset −1. `beginPositionUpdate` took its offset for a stale position, and shifted it.

## Attempts

`beginPositionUpdate` now never shifts a possible later part, and refuses one that lies inside an entry with an explicit offset. That ends the transfer with a short, true count. A real request at offset −1 that meets those conditions gives `EOPNOTSUPP`.

Serving the part needs a way to tell pending entries from completed ones, as in [transfers-5](transfers-5.md).

## Fix

The first offset, and whether a request is at the file position, come from the request's [annotation](../request-annotation.md).

## Test

`checkUncertainLaterPartIsNotShifted` in `test/conformance`. Linux 6.12 loses the offset only with `O_DIRECT`. With that flag added to its opens there, `io_uring_later_part_shifts_to_position.py` fails on 06d6d31 and passes with the fix.

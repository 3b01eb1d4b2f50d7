# rings-2: a later part of an io_uring transfer is taken for a request at the file position

State: open

## Found by

The tester of io_uring.

## Symptom

After requests of 1 MiB at offset −1 and at offset 0, the later parts of a longer one at offset 0 were executed at the file position, with the full count. Data and position are now right, but the count is short. The first release has the full count and the right data.

## Cause

The shorter entry at offset 0 makes the second part uncertain, and its only match is the completed entry at offset −1. `beginPositionUpdate` took its offset for a stale position, and shifted it.

## Attempts

`beginPositionUpdate` now never shifts a possible later part, and refuses one that lies inside an entry with an explicit offset. That ends the transfer with a short, true count. A real request at offset −1 that meets those conditions gives `EOPNOTSUPP`.

Serving the part needs a way to tell pending entries from completed ones, as in [transfers-5](transfers-5.md).

## Test

`checkUncertainLaterPartIsNotShifted` in `test/conformance` fails without the change. `io_uring_later_part_shifts_to_position.py` shows the short counts, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | lost data | On some kernels, an io_uring read or write above 1 MiB has a vector or shares its offset with a smaller one, and its queue has one at offset −1, even a completed one | A short count in the middle of the file; after such a write with `O_DIRECT`, later io_uring writes on that descriptor give `EIO` | Requests of at most 1 MiB, or explicit offsets throughout |

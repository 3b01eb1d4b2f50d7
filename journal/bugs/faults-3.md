# faults-3: a `copy_file_range` that an outage fails has copied a part of its range

State: open

## Found by

The tester of the core.

## Symptom

With the server paused for 27 s, a copy of 128 MiB gave `ETIMEDOUT`, and the target had 2 MiB of it. A local disk returns a short count for a partial copy.

## Cause

The mount makes one write for each MiB, and flushes them at the end. If that flush fails, no part is known to be durable.

## Attempts

None built. A short count needs each part flushed by itself, and would still be wrong: the outcome of the part that timed out is unknown, so the target can have more than the count. One atomic write needs the whole range in memory, or a copy on the server, which the protocol lacks. Copying at most 1 MiB in each call would be atomic, but gives a short count in plain use where a local disk gives none, which truncates the copies of programs that do not loop.

## Test

`failed_copy_is_half_applied.py`, as an expected failure.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | wrong answer | An outage fails a `copy_file_range` of over 1 MiB | It gives `ETIMEDOUT` or `EIO`, and the target has a part of the range | Repeat the whole copy |

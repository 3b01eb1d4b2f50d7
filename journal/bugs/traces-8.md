# traces-8: a large write whose buffer becomes unreadable returns less than it wrote

State: open

## Found by

The review of the fix of [traces-6](traces-6.md).

## Symptom

Another thread makes the second half of a 4 MiB buffer unreadable during its `write`. The call returns 2 MiB, and the file has all 4 MiB.

## Cause

The mount writes the whole buffer at the call's first request. If the kernel cannot read a later page, it ends the call without a further request.

## Attempts

None was built. Applying the write at its last request does not work, since the earlier replies have already given the kernel a count, which it would return for bytes that were never written.

## Test

`shrinking_buffer_shortens_write_count.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | lost data | The end of the buffer of a write above 1 MiB becomes unreadable during the call | A short count, although all was written | Keep it mapped until the call returns |

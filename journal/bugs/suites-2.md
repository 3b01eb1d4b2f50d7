# suites-2: An append becomes zeros beside a mapping, when the other client's mount is delayed

State: fixed

## Found by

`writeback_zeroes_appended_records.py`, once, on saturated CPUs.

## Symptom

One of 7,426 acknowledged records had zeros, as in [client-3](client-3.md). Eight further runs, and eight of release 06d6d31, had none.

## Cause

A reply to a READ or SETATTR waits for the notification that raises `i_size`. On a kernel that shows no stacks, that wait ends after 100 ms instead of 2 s. The mount took one incomplete stack as the sign of such a kernel, but a thread that is on a CPU has one too. So a notification that was 100 ms late, and then running, was overtaken by the reply, and the kernel zeroed the new bytes. Release 06d6d31 has the same code.

The failed run left no trace of its cause. These builds had a log line at that timeout:

| Delay added in the mount | Timeouts | Damaged records |
|---|---|---|
| None | 0 | 0 of 81,800 |
| Up to 12 ms, at up to nine points (three runs) | 0 | 0 of 9,104 |
| Up to 400 ms, at nine points | 2 | 1 of 3,385 |
| 150 ms on a CPU, before one notification in 40 | 115 | 2 of 7,924 |
| The last two and their combination, with the fix | 0 | 0 of 17,889 |

## Fix

The mount asks once whether it can read stacks. The timeout counts only the requested waits, so a stall of the whole process does not use it up. It still ends the wait for a notification that is 2 s late while the waiting thread runs.

## Test

`TestExtensionOnACPUIsAwaitedBeyondExtensionTimeout` in internal/mount/isize.

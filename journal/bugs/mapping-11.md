# mapping-11: on a slow link, a call behind many dirty pages times out, and so do unrelated calls

State: open

## Found by

The mapping tester.

## Symptom

With 8 Mbit/s toward a healthy server, `futimens` or an unlock after stores to 48 MiB of a mapping gives ETIMEDOUT after 25 s. The mount then declares an outage, and unrelated calls fail too. Nothing is lost. With `msync` first, or with 20 MiB, no call fails.

## Cause

Inferred from the code. Since the fix of [realwork-10](realwork-10.md), the call waits for the file's whole write-behind queue within one timeout, which the queue's progress does not renew. Its age also shortens the timeouts of the queue's own writes.

## Attempts

None. Renewing the timeout at each completed write needs the same change to the age of the system call, on which every outage bound depends, and there was no time to test that.

## Test

Only the script.

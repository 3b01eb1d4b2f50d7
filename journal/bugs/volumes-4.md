# volumes-4: A large overwrite drops a healthy standby

State: fixed

## Found by

The volumes tester.

## Symptom

One write that replaced 512 MiB, on disks of 100 MB/s, left the volume on one copy until a catch-up ended. Other changes waited for 3 s. The first release gave `ETIMEDOUT` for that write.

## Cause

The standby's applier saved the whole undo image in one step. The write's payloads waited for it, and since [operator-23](operator-23.md) so did every reply. The primary saw 3 s without progress.

## Fix

A standby saves an image of over 16 MiB in a goroutine of the attachment, and reports each step. The primary ships that write's payloads only after the last report, and meanwhile holds nothing but the file's lock. It drops the standby after 3 s without a report. A promotion abandons the image, since no payload has been written.

In the script, the slowest small write took 0.9 s. Large images are saved one at a time, so one large overwrite can wait for another.

Reporting progress from the applier lost: it would stall every change for up to 20 s. Saving the image in the writers of payloads lost, because other files share their queues.

## Test

The tests in internal/mirror/replica/undo_test.go, and `large_overwrite_drops_standby.py`.

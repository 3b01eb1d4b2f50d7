# volumes-4: A large overwrite drops a healthy standby

State: open

## Found by

The volumes tester.

## Symptom

One write that replaced 512 MiB, on disks of 100 MB/s, left the volume on one copy until a catch-up ended. Other changes waited for 3 s. The first release gave `ETIMEDOUT` for that write.

## Cause

The standby's applier saves the whole undo image in one step. The write's payloads wait for it, and since [operator-23](operator-23.md) so does every reply. The primary sees 3 s without progress.

## Attempts

No code was tried. Reporting progress alone would keep the standby, but stall every change for as long as the image takes, up to 20 s for 2 GiB. Saving the image in the writer of payloads would free the applier, but other files' payloads share its queues, and the log waits for their sync. It would also race with the applier for the undo reserve. A complete fix saves the image part by part, with the payloads.

## Test

`large_overwrite_drops_standby.py`.

# handoffs-6: an upgrade or a reconnection of one mount gives another client a false ETXTBSY

State: open

## Found by

The tester of clients and in-place upgrades.

## Symptom

A file is opened for writing and closed on one mount, and then run on another. In 20 upgrades of the first mount, 5 of 2522 `execve` calls failed, and none of 12839 with the first release. In 20 connection resets, 14 of 1456 failed, and 20 of 1853 with the first release. An open for writing after the program has exited can fail too.

## Cause

From the code: until `connection.isReasserted`, the server counts the previous connection's holds, and `sendReleasesLocked` withholds some releases, but it acknowledges recalls. So `drainReleases` is answered while the server still counts the closed file.

## Attempts

None was built. Withholding the acknowledgment until the reassertion ends can deadlock: that waits for the retransmitted calls, which may be queued behind a recall to this client. The server could instead wait, with a timeout, for the end of a holder's reassertion before it refuses the call.

## Test

`upgrade_gives_false_text_busy.py` is expected to fail.

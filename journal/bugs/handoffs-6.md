# handoffs-6: an upgrade or a reconnection of one mount gives another client a false ETXTBSY

State: open

The reported case is fixed. The known issue below remains.

## Found by

The tester of clients and in-place upgrades.

## Symptom

A file is opened for writing and closed on one mount, and then run on another. In 20 upgrades of the first mount, 9 of 2528 `execve` calls failed. In 20 connection resets, 18 of 1990 failed, and 2 opens for writing after the program had exited. The first release has it too, at a reset.

## Cause

The release of a closed file is lost with its connection, and the server counts that connection's holds until the reassertion ends. The end waits for the client's page drops and retransmitted mutations, but the client answers a drain before. So `checkNoHolders` refused the call for a file that was closed.

## Fix

If a holder remains after the drain and its reassertion has not ended, `checkNoHolders` waits for that end, for up to 3 s, and looks again. The protocol is unchanged. Afterwards no call failed in 20 upgrades (2582 `execve` calls) or in 20 resets (2592).

Two options lost:

- Withholding the answer to the drain until the reassertion ends. That delays the drains for locks too, and a retransmitted mutation may be queued behind the same recall.
- Ignoring the previous connection's holds once the client has answered. Only those protect a create whose reply was lost.

Cost: a correct `ETXTBSY` can take 3 s longer while its holder reconnects. A client whose reassertion takes longer than that, for example to write back a large mapping, keeps its holds like a silent one. The README lists that remainder, and the test's case "reassertion times out" shows it.

## Test

`TestTextBusyCheckWaitsForReassertion` in internal/server, and `upgrade_gives_false_text_busy.py`, also with `FAULT=reset`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Upgrades and crashes of a mount | error or delay | A mount is upgraded or reconnects just after it has closed or run a program's file, and needs over 3 s to write back its mappings or repeat its calls | Another client's `execve` or open for writing can give a false `ETXTBSY` | Repeat the call |

# upgrade-1: `nelfs upgrade` cuts a mount off from a server of the first release

State: fixed

## Found by

The upgrade tester.

## Symptom

The package's installation upgraded a mount while one of its servers still ran the first release. The command succeeded, every call then timed out, and after the lease the mount lost its locks and unlinked files.

## Cause

The successor committed without asking whether the servers accept it. The first release refuses the ALPN name `nelfs-queue/1` with a TLS alert, and protocol version 2 with a refusal.

## Fix

Before its first report, while the predecessor still serves, the successor probes the map's servers concurrently. A server that answers that ALPN name with the alert, and completes a handshake without it, runs the first release. The handoff is refused if such a server, standbys included, has a mounted volume. The mount's log names the cause of the alert, and the manual gives the order.

The probe covers the whole map, since the list of mounted volumes arrives only after the predecessor has suspended. A server that does not answer costs the command 4 s, and programs nothing. It cannot refuse the handoff, since an upgrade must work during an outage; if it returns with the first release, it refuses the mount until it is upgraded.

## Test

`TestUpgradeIsRefusedWhileAServerRunsTheFirstRelease` and `TestUpgradeIsRefusedWhileAStandbyRunsTheFirstRelease` in `test/workstation`.

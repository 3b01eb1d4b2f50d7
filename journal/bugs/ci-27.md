# ci-27: nelfs upgrade fails just after a mount has appeared

State: fixed

## Found by

A run of `write_after_upgrade_returns_zero.py` at a load average of 87.

## Symptom

The set-up's `nelfs upgrade` exited with 1, and the script discarded its output. A loop that mounts, writes a file and upgrades at once failed in 4 of 40 rounds, with "no running process has the mountpoint". That the first failure had this message too is inferred.

## Cause

The mount process bound its control socket before it mounted the volumes, but called `listen` only after its watchdog had started. In between, the volumes worked and a connection was refused. A remount uses the same socket.

A wrong guess was that a read of `/proc/net/unix` skips a socket while others close. It missed none of 100 sockets in 31,255 reads.

## Fix

The process listens as soon as it has bound the socket, so a request waits until the start has ended. The loop then passed 40 of 40 rounds.

## Test

`TestRequestWaitsForStartingProcess`.

# outages-2: after a restart, a dead mount's sparse files make an empty disk give `ENOSPC`

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

A mount stores one byte to a mapping of each of 10 sparse files of 8 GiB, writes them back, and dies. After the server's restart, each create and write on that disk gave `ENOSPC` with 3.7 of 4 GiB free, on hard mounts too, until the dead mount's lease ended. 06d6d31 succeeds.

## Cause

A restarted server does not know which pages an owner has, so `Inherit` reserved the holes of its files.

## Fix

The inherited reservations together take at most three quarters of the free space. A first fix limited each one by itself, so that ten files left a millionth. [realwork-3](realwork-3.md) has what that costs.

## Test

`dead_page_owner_fills_disk_after_restart.py`.

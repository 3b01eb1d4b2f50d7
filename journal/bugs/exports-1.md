# exports-1: a mount that has lost its access blocks a move and its own upgrade

State: fixed

## Found by

The tester of caches and export rules.

## Symptom

A host loses its access to a volume that it has mounted directly, or that a program still uses. `nelfs volume move` then fails after 90 s, each time, since that mount does "not know the new server". `nelfs upgrade` on the host refuses, since the volume is "no longer in the cluster map".

## Cause

The mount removed the hidden volumes from each map before it used it. So it kept such a volume's last servers, like those of a removed one.

## Fix

The mount keeps the whole map, and applies the rules only where it chooses the volumes to show.

## Test

`excluded_mount_blocks_move.py` fails without the fix.

# operator-16: A workstation with a full disk loses a moved volume

State: fixed

## Found by

The operator tester.

## Symptom

With the file system of /etc/nelfs full, a mount never learned the new server, and lost its locks.

## Cause

A host used a map only after it had stored it.

## Fix

A workstation uses a verified map at once, and keeps trying to store it. Servers still enforce only what they have stored. The move also waits for such a mount (operator-1).

## Test

`TestWorkstationWithAFullDiskFollowsTheMap` in test/deploy.

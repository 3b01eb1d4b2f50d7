# 13-10: uid 0 in a container on the host network controls the mount process

State: fixed

## Found by

A review of the first release.

## Symptom

A process with uid 0, no capabilities and another mount namespace could send `remount`, and so `upgrade`, which runs any file as the host's root.

## Cause

An abstract socket is scoped only by the network namespace, and the mount checked only the peer's uid.

## Fix

The control and trace sockets require a peer with the mount's namespaces and an administrator's capabilities (`localsocket.CheckAdministrator`).

## Test

`TestLocalSocketsRefuseConfinedRoot` in `test/permission` fails without the check.

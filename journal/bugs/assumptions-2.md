# assumptions-2: a mount survives a panic in a handler, perhaps with a lock held

State: fixed

## Found by

A review of what the code assumes about other software.

## Symptom

With a panic injected into a handler, the call got an error and the mount went on serving. A panic under a lock that is released without `defer` would have blocked every later call without a timeout. No panic of the product itself is known.

## Cause

The code assumed that a panic ends the process. go-fuse 2.12.1 recovers it in `ProtocolServer`, and replies with `EIO`, unless `MountOptions.PanicHandler` is set.

## Fix

The `PanicHandler` panics again, so the process ends with the original stack, and the watchdog drops the pages and aborts the connections.

Releasing every lock with `defer` lost: the tables could still be half updated, and would then give wrong answers.

## Test

`TestPanicInHandlerEndsTheMount` fails without the fix.

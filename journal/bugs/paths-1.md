# paths-1: a read without a handle opens a device on the server

State: fixed

## Found by

A tester of the read path, by reading. It was never released.

## Symptom

A client looked up a device node or FIFO with mode 0, and sent an `OpRead` for that node without a handle. The server opened the file for reading as root, and kept the descriptor in its cache. No data was returned. [security.md](../../docs/reference/security.md#what-is-trusted) says that no client can open a device on the server. A mount sends no such request.

## Cause

`TryRead` opened its base before `tryReadData` checked the handle. The locking methods check it first, and only regular files and directories get one.

## Fix

`TryRead` declines a read without a handle before it opens anything.

## Test

`TestReadWithoutHandleOpensNoSpecialFile` in internal/server failed for both types without the fix.

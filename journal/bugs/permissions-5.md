# permissions-5: an inherited descriptor fails fstat for an unlisted user

State: fixed

## Found by

The permissions tester.

## Symptom

`read` works, but `fstat` and `SEEK_END` give EACCES, so `cat` fails.

## Cause

GETATTR is sent as the caller, without the handle, and the server resolves that user.

## Fix

After EACCES for a GETATTR or STATFS, the mount repeats the request as the file's openers, if the caller has a descriptor of it without `O_PATH` and is no opener itself. So a removed user's own descriptors still fail. GETATTR names no handle, so the heir of a removed user's descriptor gets attributes while a listed user on that mount has the file open too; a listed heir always did.

Dropping the server's resolution lost, since a removed user's descriptors would go on working for `fstat`.

The same mistake elsewhere: the mount's own requests for a squashed root's descriptor ran as uid 65534. A server that does not list that user refused them, and neither a file's size nor an open directory's location was refreshed. They now run as root, which the server squashes.

## Test

`TestInheritedDescriptorHasItsOpenersRights`, `TestSizeOfSquashedRootsFileIsRefreshed` and `TestSquashedRootsOpenDirectoryFollowsRename` in test/permission; `inherited_descriptor_fails_fstat.py`.

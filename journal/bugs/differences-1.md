# differences-1: root in a user namespace has no rights over its own files

State: open

## Found by

The tester who compared the documents with a local disk.

## Symptom

Subordinate IDs and `CAP_DAC_READ_SEARCH` of other users are refused too.

## Cause

The server checks the call as the user outside that namespace.

## Attempts

Not built. `capable_wrt_inode_uidgid` grants such a capability only on files whose owner and group the namespace maps. So each request, handle and log record would carry the caller's ID maps, and the server would decide file by file which capabilities its thread gets, also during a walk and in redo. The server's user database has no subordinate IDs either, so it could not tell a true map from one that claims another user's files.

## Test

`user_namespace_root_is_denied.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Root in a user namespace | It lacks its privileges over its own files | |

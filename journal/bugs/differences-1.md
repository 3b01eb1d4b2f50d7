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

A narrower design would cover only the files whose owner and group are the caller's own, where only `CAP_DAC_OVERRIDE` and `CAP_DAC_READ_SEARCH` matter, and grant nothing that `chmod` does not. The annotation shows that the caller has them. The mount would repeat a denied call with a flag, one component at a time, and the server would give its thread the capability after checking the owners. That is safe only for inodes that the request names by reference: between the check and the call, the caller could put another user's file under a name. So a create needs `O_EXCL`, and the rename of a directory cannot be covered. The log, handles and caches would all carry the flag. It would not make rootless containers work, which also need subordinate IDs.

## Test

`user_namespace_root_is_denied.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Root in a user namespace | It lacks its privileges over its own files | |

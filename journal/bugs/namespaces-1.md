# namespaces-1: root in a user namespace has no rights over its subordinate IDs

State: open

## Found by

The tester who compared the documents with a local disk, as a part of [differences-1](differences-1.md).

## Symptom

`chown` to a subordinate ID gives `EPERM`, and that ID's files give `EACCES`. So does `CAP_DAC_READ_SEARCH` of a user other than root, outside any user namespace.

## Cause

The server's user database has no subordinate IDs, so it cannot tell a true ID map from one that claims another user's files. See [user-namespaces.md](../user-namespaces.md).

## Test

`user_namespace_root_lacks_subordinate_ids.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Root in a user namespace uses a file with another mapped uid or gid than its own, or gives a file such an ID | `EACCES` or `EPERM` | Map one ID, and keep container images on a local disk |

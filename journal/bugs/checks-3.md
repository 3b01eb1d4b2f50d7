# checks-3: root in a user namespace lacks its capabilities in execve

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

Under `unshare -Ur`, `cat` reads a program in the user's own directory with mode 0, but `execve` gives `EACCES`. So does an own program with mode 0010. A local disk runs both.

## Cause

By reading: `getOwnerCapabilities` takes the ID maps from `GetView`, which fails while the credential generation is unknown, as in `execve`.

## Test

`user_namespace_root_cannot_execute.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Root in a user namespace runs a program whose mode, or whose directory's, denies its owner | `EACCES` | `chmod u+x` |

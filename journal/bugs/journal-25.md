# journal-25: linkat of a descriptor gives EPERM by an old mode

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

After another client's `chmod` or `chown`, until `fstat`.

## Cause

`may_linkat` uses the cached attributes, as in [permissions-6](permissions-6.md).

## Attempts

Not built; it needs the recall of [permissions-6](permissions-6.md), also after each write that clears a setuid bit. Hiding that bit from the kernel's copy would avoid the recall, but the reply to `stat` is also that copy.

## Test

`checkLinkOfDescriptorUsesCachedMode` in `test/conformance/differences_test.go` asserts the difference. `link_of_descriptor_uses_old_mode.py` shows it, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Another client changes a file's owner or mode | `linkat` through a descriptor gives `EPERM` | `fstat` first |

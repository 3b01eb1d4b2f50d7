# journal-26: a leading "." or ".." needs no search permission

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

`fstatat(fd, "..")` succeeds in another user's 0700 directory.

## Cause

`fuse_permission` sends no request.

## Attempts

The kernel rules a fix out. `may_lookup` calls `fuse_permission`, which sends a request only with `MAY_ACCESS` or `MAY_CHDIR`, and `handle_dots` makes no lookup. So `openat(fd, "..", O_PATH)` sends nothing at all, and a check at the later GETATTR or OPENDIR would stop no program that means to pass.

`default_permissions` would have the client's kernel decide every call, with its own groups and without root squash, after a GETATTR for each component.

## Test

`checkLeadingDotNeedsNoSearchPermission` in `test/conformance/differences_test.go` asserts the difference. `leading_dot_skips_search_permission.py` shows it, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A path starts with `.` or `..` | No search permission is needed there | Protect the files themselves |

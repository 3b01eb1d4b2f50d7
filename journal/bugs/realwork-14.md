# realwork-14: ctime is later than mtime after a write

State: open

## Found by

The tester of real programs.

## Symptom

Up to 18 of 300 writes leave different times, which fails Python's `test_posixpath`.

## Cause

The server sets the logged mtime after the write, which stamps the ctime anew.

## Attempts

No code was tried. The kernel's own stamp cannot be kept: the reply precedes the flush of the outcome, so recovery could not restore that mtime. Reporting the mtime for a ctime that is only slightly later would hide a `chmod` just after a write. A stored ctime has the costs in [realwork-15](realwork-15.md).

## Test

`ctime_differs_from_mtime.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | Any write | The ctime is later than the mtime | |

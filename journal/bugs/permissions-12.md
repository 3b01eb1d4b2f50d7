# permissions-12: ".." in a symlink's target skips the search permission

State: fixed

## Found by

The permissions tester.

## Symptom

`chmod`, `truncate`, `utime` and `bind` succeed through `private/../file`.

## Cause

Only forwarded components get that check.

## Fix

A lookup that no plan answers asks for search permission in the same round trip, if a dot may follow: the path cannot be decoded, lacks the name, or has an inner dot, also in a followed symlink. The denial counts if the caller's kernel stack has `link_path_walk`, since a further component then follows. This also covers io_uring, 32-bit programs and mounts without BPF.

Asking at every such lookup lost: before Linux 7.3, a denied lookup of a directory in use gives ENOMEM, where the next component's lookup gives EACCES. Calls that cannot be decoded now have that errno there.

## Test

`checkDotInSymlinkNeedsSearchPermission` in test/conformance; `inner_dot_skips_search_permission.py`.

# permissions-12: ".." in a symlink's target skips the search permission

State: open

## Found by

The permissions tester.

## Symptom

`chmod`, `truncate`, `utime` and `bind` succeed through `private/../file`.

## Cause

Only forwarded components get that check.

## Attempts

None yet: there was no time.

## Test

`inner_dot_skips_search_permission.py`, which is expected to fail.

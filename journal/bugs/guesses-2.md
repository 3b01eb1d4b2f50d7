# guesses-2: a rename skips the search permission before ".." in its target

State: open

## Found by

Reading the cause of [guesses-1](guesses-1.md). 06d6d31 has it too.

## Symptom

In the directory `/v/parent`, `rename("/v/parent/private", "private/../moved")` succeeds although the caller cannot search `private`. A local disk gives `EACCES`.

## Cause

The walk of the source plans the lookup of its final name, without a check of the search permission. The kernel walks the target's path before it makes that lookup, and the target's first component takes the planned answer.

## Test

`rename_skips_search_in_target_path.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | The relative target of a `rename` starts with its source's last name and `..` | No search permission is needed there | Protect the files themselves |

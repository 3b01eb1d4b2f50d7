# guesses-2: a rename skips the search permission before ".." in its target

State: fixed

## Found by

Reading the cause of [guesses-1](guesses-1.md). 06d6d31 has it too.

## Symptom

In the directory `/v/parent`, `rename("/v/parent/private", "private/../moved")` succeeds although the caller cannot search `private`. A local disk gives `EACCES`.

## Cause

The walk of the source plans the lookup of its final name, without a check of the search permission. The kernel walks the target's path before it makes that lookup, and the target's first component takes the planned answer.

## Fix

In a call with two paths, the lookup of a directory that a dot may follow takes no planned answer.

## Test

`rename_skips_search_in_target_path.py` passes.

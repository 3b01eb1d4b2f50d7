# guesses-1: a rename checks the search permission of its target

State: fixed

## Found by

A comparison of calls on random paths with `..` against a local directory. 06d6d31 has it too.

## Symptom

`rename("lib/../old", "backup/lib")` gives `EACCES` if the empty directory `backup/lib` has the mode 0600. A local disk replaces it.

## Cause

The kernel looks up a rename's final names outside any walk, so `guessWalks` locates them by name. It finds `lib` in the source's path, where `..` follows, and checks the search permission. That denial becomes the answer to the lookup.

## Fix

A planned denial now counts only in a call with one path, and only if a dot may follow the name. Any other lookup asks the server again.

## Test

`rename_checks_search_of_final_name.py` passes.

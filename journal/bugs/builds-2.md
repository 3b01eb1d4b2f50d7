# builds-2: a mount that dies just after an upgrade leaves its inherited pages cached

State: fixed

## Found by

The tester of builds and upgrades.

## Symptom

Loads and `sendfile` returned old bytes for 31 to 36 of 200 files.

## Cause

The successor's list of nodes for its watchdog began empty, and only a READ added to it.

## Fix

The successor lists each imported node with pages before it starts its watchdog.

## Test

`TestSuccessorListsInheritedPagesForItsWatchdog` failed without the fix. `killed_successor_keeps_inherited_pages.py` passes.

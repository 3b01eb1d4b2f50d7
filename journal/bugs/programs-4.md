# programs-4: a link to a busy log in the root blocks that root for 2 s per appender

State: fixed

## Found by

The tester of programs.

## Symptom

On one mount, with 32 appenders that seek to the end, one `link` and `unlink` of the log took 32.6 s, as did unrelated calls in the root.

## Cause

`link` holds the root's lock and waits for the file's. A seek holds that while it confirms the size, and the lookup of the hidden name needed the root's lock.

Another 2 s had a second cause: a refresh was repeated until its timeout if the kernel had forgotten the file meanwhile.

## Fix

The hidden names are in a hidden directory, whose dentry the kernel caches, so reaching it takes no lock. The mount looks it up when it starts, and within a second of an eviction while any file is open. A refresh in that second can still wait for the root. With 32 appenders the longest call took 0.8 s on an overloaded host.

A refresh of a forgotten file ends at once.

Confirming only the size at a seek lost: a lower size needs the lookup too.

## Test

`TestSizeIsLoweredWhileRootIsLocked` and `TestRefreshOfForgottenFileIsNotRepeated` each failed without their change. `seek_deadlocks_with_link_in_root.py` passes. The first test allows three attempts, since the host can evict the dentry, so `TestHiddenDirectoryIsLookedUpAtStart` covers the first lookup. No test covers the lookup after an eviction.

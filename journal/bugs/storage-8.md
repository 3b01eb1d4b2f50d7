# storage-8: ext4 with `inline_data` breaks recovery

State: fixed

## Found by

The storage tester.

## Symptom

After a power loss a rename in a small directory was undone, or the volume never started.

## Cause

With a cold dentry cache, `open_by_handle_at` gives ESTALE for an inline directory. Recovery took that for a file which was freed after the reply.

## Fix

The server refuses that feature, like `fast_commit`: every call opens directories by ID, so they could also go stale under memory pressure. Recovery no longer accepts ESTALE for the directory of a name ([storage-11](storage-11.md)). A volume that is already on such a file system starts with the option for unsafe file systems. Each start then walks its tree, which fills the dentry cache for the redo.

## Test

`TestUnsafeFileSystemIsRefused` and `TestRedoFindsInlineDirectories` in test/diskfault.

# assumptions-4: with ext4's `data=writeback`, a file can have another's old data after a power loss

State: fixed

## Found by

A review of what the code assumes about other software.

## Symptom

On a disk mounted with `data=writeback,nodelalloc`, a write of 100 bytes at offset 3,000 of a new file was followed by a journal commit and a power loss. The bytes before that offset then had 442 lines of a deleted file. With `data=ordered` they were zeros. Recovery repairs only what the log describes, so it would have served them.

## Cause

In that mode the journal can commit a block's allocation before its data. Unwritten extents prevent that, but `ext4_should_dioread_nolock` uses them only with delayed allocation and for files with extents.

## Fix

The server refuses the mount option, like the other unsafe ones. Accepting it together with `delalloc` and `dioread_nolock` would have needed a check of each file for extents.

## Test

`TestUnsafeFileSystemIsRefused/data=writeback` fails without the fix.

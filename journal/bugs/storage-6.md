# storage-6: Reads give older data after a failed writeback

State: fixed

## Found by

The storage tester.

## Symptom

After the writeback of an fsynced write had failed and its page was evicted, other clients read the older bytes until the next sync of the tree.

## Cause

The server learned of writeback errors only from `syncfs`.

## Fix

Each file that was written since the last sync keeps a descriptor, and each read of it asks that for an error afterwards, which stops the volume. A new descriptor would not do: the error is lost when the inode is evicted. A mutation that gets EIO syncs the tree, so a failed writeback is no longer its reply. Syncs of the tree run one at a time and keep their failure, since the kernel reports it to only one of two concurrent ones.

Cost: a descriptor for each recently written file, up to a quarter of the limit, beyond which a write syncs its file; and one system call for a read of such a file.

## Test

`TestReadAfterAFailedWritebackGivesNoOlderData` in test/diskfault.

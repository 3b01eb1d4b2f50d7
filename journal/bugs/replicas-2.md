# replicas-2: on ext4 with `ea_inode`, recovery takes a removed file for a corrupt one

State: fixed

## Found by

The tester of replicas. It came from the fix of [checksum-1](checksum-1.md), and was never released.

## Symptom

A client removed directories and set large xattrs. After a kill, recovery took 0.83 s for each, or failed with `EIO` if the superblock had counted any error.

## Cause

The xattrs' values took the freed inodes. Such an inode is allocated, but no handle opens it.

## Fix

With that feature the server also reads the inode's flags from the device, and takes one with `EXT4_EA_INODE_FL` for no file.

## Test

`TestFileWhoseInodeHoldsAnXattrCountsAsRemoved` in test/diskfault, and `ext4_ea_inode_blocks_recovery.py`.

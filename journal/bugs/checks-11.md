# checks-11: an open file of a read-only volume reads the next disk at that path

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

A delivered disk was replaced by another while the server was stopped. A descriptor from the first then read a file of the second, which its user had no permission to open.

## Cause

The state directory of a read-only volume is not on its file system, and does not name that. So its handles stay valid. Images from `mkfs.ext4 -d` number their inodes in order, with the generation 0.

## Fix

The state directory records ext4's f_fsid, and the volume refuses to start on another.

## Test

`descriptor_reads_next_read_only_disk.py`.

# checks-11: an open file of a read-only volume reads the next disk at that path

State: open

## Found by

The tester who checked the promises of new code.

## Symptom

A delivered disk was replaced by another while the server was stopped. A descriptor from the first then read a file of the second, which its user had no permission to open.

## Cause

The state directory of a read-only volume is not on its file system, and does not name that. So its handles stay valid. Images from `mkfs.ext4 -d` number their inodes in order, with the generation 0.

## Test

`descriptor_reads_next_read_only_disk.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | Another file system is mounted at a read-only volume's path, with the same inode numbers and generations | Open descriptors read its files, without a permission check | Remove the volume and its state directory first |

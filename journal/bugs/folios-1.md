# folios-1: a restored snapshot had a part of one append

State: fixed

## Found by

A review of a change that wrote each payload in pieces of 256 KiB, to keep the folios of the page cache small. That change was never released.

## Symptom

A file system was frozen and copied while a program appended records of 900,000 bytes. After the restore and `nelfs volume accept-rollback`, the file ended with 256, 512 or 768 KiB of a record, in 4 of 5 runs.
With one `pwrite` for each record, none of 100 frozen states had a partial one.

## Cause

A freeze waits for a running `pwrite`, but can fall between two. The frozen log lacks the intent of a deferred append, so `keepUnloggedExtensions` keeps whatever size the tree has.

## Fix

The change was withdrawn: a write of up to 1 MiB is one system call.

## Test

`test/reproductions/restored_snapshot_has_partial_append.py`

# outages-11: appends on XFS take the space of accepted stores

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

On a nearly full XFS volume, beside writes that kept filling it, 2 of about 1,200 processes had a writeback refused with `ENOSPC`. Both had punched and refilled a mapping, which was chance.

## Cause

A server that logged its ledger before each writeback showed that every refused page had its reservation, and that the available space was up to 1.2 MiB below the reserved size.

At an append XFS allocates beyond the file's end, in proportion to its last extent. The server had counted only the write's own bytes. XFS frees such blocks when another write finds no space, but the next appends found no hole there, were admitted as needing nothing, and made the blocks theirs.

## Fix

A write that leaves the ledger short calls `XFS_IOC_FREE_EOFBLOCKS`, under its file's lock and before its sync: a file that has had a `fallocate` keeps the blocks that a sync has reached.

| Other option | Why it lost |
|---|---|
| Count the bytes beyond the end as holes | A truncation upwards takes the blocks too, and it cannot wait for a recall of its own file's pages |
| Count the most that XFS may add | That is twice the last extent, so each append to a large file would recall every owner |
| `ftruncate` to the same size | It changes the file's times, and frees a user's preallocation |

Scattered writebacks also take the available space below the reserved size, by up to 15 MiB, since XFS sets blocks aside for each delayed extent. That is harmless: it returns them at a flush, which it starts before it refuses a write.

## Test

`TestAppendsToALargeFileLeaveTheSpaceOfStores` in `test/fault` fails without the fix, in both cases. A random mix had writebacks refused for 3 of about 850 processes before, and for none of about 1,400 afterwards. No test fails without the call after each part of a large write.

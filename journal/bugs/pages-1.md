# pages-1: after a workstation's death, other clients see the bytes from before its stores

State: open

## Found by

The fixer of [realwork-10](realwork-10.md).

## Symptom

A mount dies with stores that no write lock on that file covers. Another client's mapping then shows the older bytes, without an error. No other client has seen the stores, since each read recalls them.

## Cause

A store sends no request (`fuse_page_mkwrite`), so neither the mount nor the server knows whether an owner has any.

## Attempts

None was built. These were examined:

| Option | Why it lost |
|---|---|
| Fail the other clients' faults after every death of an owner | An idle SQLite connection is an owner too, so a workstation's death would end programs everywhere that have lost nothing. [pages-3](pages-3.md) is that cost for write locks alone |
| Let an idle owner give up its pages | Only a drop shows that they stay clean, and each drop can lose the data of [mount-1](mount-1.md)'s reads |

## Test

`dead_mount_loses_unlocked_stores.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | lost data | A workstation dies with mapped stores that no write lock on that file covers | Other clients see the older bytes, without an error | `msync`, or a lock |

# caches-6: a cache misses three kinds of change that are made on the server

State: open

## Found by

The work on the [change feed](../change-feed.md).

## Symptom

A cache answers with the earlier state for up to 60 s after a `chattr` in the export, a remount of the export with other options, or a new mount inside it.

## Cause

The change feed gets no event for these, so the entry stays valid until it expires.

## Test

None yet.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | On the server of a volume with caches: `chattr` directly in the export, a remount of it with other options, or a new mount inside it | A cache gives the earlier answer for up to 60 s | Wait 60 s before jobs rely on the change |

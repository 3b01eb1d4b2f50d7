# checks-9: a crash during a quota's walk leaves the replicas with different projects

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

The primary was killed inside a batch, with the project on 125 of 1,500 files. The standby finished that batch, and took over. The former primary caught up without a scan, and was in sync. Repeating `nelfs quota set` changed nothing, and `nelfs volume compare` listed the other files.

## Cause

A batch is in neither replica's change journal. Only a primary that survives a failed batch starts a scan.

## Fix

The primary makes a durable note before each batch, and removes it once both replicas have the batch. A start that finds it removes the journal of changes, so the next catch-up scans.

## Test

`quota_projects_differ_after_crash.py`.

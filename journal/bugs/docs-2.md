# docs-2: errors in the examples of the manual

State: fixed

## Found by

The tester of the operator's tools.

## Symptom

`volume add` needed a directory that the examples never create, an XFS snapshot needed `norecovery`, a catch-up's progress could exceed its total, and packaged pages linked to files that were not shipped.

## Cause

The test of the manual prepares those directories itself, and nothing checked the links.

## Fix

The deployment page names both steps. The total grows with the count. The packages include the changelog and the contributors' page, and the manual names files of the source tree without a link.

## Test

`TestProgressNeverExceedsItsTotal`, and the check of the links in `TestPackagesInstallAndRunMainJob`.

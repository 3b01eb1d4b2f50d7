# permissions-9: a short restart of nslcd takes users' groups away

State: fixed

## Found by

The permissions tester.

## Symptom

After an 80 ms restart, a few of 200 users get EACCES on their groups' files for 15 s.

## Cause

`getent initgroups` exits with 0 and prints no group if the directory is unreachable. That answer replaced a valid one.

## Fix

An answer that has lost a group, or a first answer with only the primary group, is fetched again from the passwd entry on. If the directory is still unreachable, that fails, and the earlier answer keeps its lease. A user in the local passwd file whose groups are in the directory still loses them during an outage.

## Test

`TestOneAnswerWithoutGroupsTakesNoGroupAway` in `internal/state/identity`, and `short_directory_outage_drops_groups.py`.

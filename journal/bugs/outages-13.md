# outages-13: one page fault's timeout fails the faults on all other pages of its file

State: fixed

## Found by

The tester of caches and export rules.

## Symptom

In a 40 s pause of the server, a program's first fault gave `SIGBUS` after 25 s. Its next 60 faults, on other pages, failed at once, although they started in the last 22 s. A shared library that many processes use would have ended each of them.

## Cause

A READ that follows a failed one within 500 ms may be that of a thread which has waited for the locked page, so it only probes the server. That applied to the whole file, and each such failure started another 500 ms.

## Fix

It applies only to a READ that overlaps the failed one. A failed claim of ownership still covers the whole file, since every fault waits for that.

A new fault on the same page looks like a waiter's, so it still fails early.

## Test

`faults_on_other_pages_fail_at_once.py` fails without the fix. `faults_on_one_page_exceed_timeout.py` covers the waiters.

# outages-5: faults on one page wait for over 30 s

State: fixed

## Found by

The tester of outages, full volumes and projects.

## Symptom

On a default mount, 12 processes faulted on one page at different times of a 100 s outage. Eight waited for 51 to 85 s. With 06d6d31 none waits for over 25 s.

## Cause

When a READ fails, any waiter can take the page's lock, and a newer one then holds it for the rest of its own 25 s. `findOldestStart` omits faults, on the assumption that each waits only for earlier READs. `TestFaultsOnOnePageEndInTime` starts its faults together.

## Fix

In an outage, a READ that starts within 0.5 s of a failed one on the same file only probes the server, as in 06d6d31. So all threads that wait for a page fail together, the newest before their own 25 s. Giving it the time of the oldest waiter lost: nothing shows which file a faulting thread waits for.

## Test

`faults_on_one_page_exceed_timeout.py`.

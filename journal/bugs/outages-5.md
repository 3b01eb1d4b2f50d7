# outages-5: faults on one page wait for over 30 s

State: open

## Found by

The tester of outages, full volumes and projects.

## Symptom

On a default mount, 12 processes faulted on one page at different times of a 100 s outage. Eight waited for 51 to 85 s. With 06d6d31 none waits for over 25 s.

## Cause

When a READ fails, any waiter can take the page's lock, and a newer one then holds it for the rest of its own 25 s. `findOldestStart` omits faults, on the assumption that each waits only for earlier READs. `TestFaultsOnOnePageEndInTime` starts its faults together.

## Test

`faults_on_one_page_exceed_timeout.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Several processes fault on one page at different times of an outage | A fault can wait for over 30 s | |

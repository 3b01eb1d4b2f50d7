# outages-10: faults on a file that is open for writing wait for over 30 s

State: open

## Found by

The tester of outages, full volumes and projects, in a check of the fix of [outages-5](outages-5.md).

## Symptom

On a default mount, processes fault on one page at different times of an outage, while the file is also open with `O_RDWR`. Some wait for 50 to 64 s. With 06d6d31 none waits for over 25 s.

## Cause

Known only in part. Without an `O_RDWR` descriptor the faults end in time. With one, a READ through a read-only handle first claims the pages with a request of its own (`claimPagesLocked`), which lacks `MarkOverdue`.

## Attempts

With that mark on the claim, the script passed three times of three. In another mix of calls on one file, three faults still took 45 to 49 s, so there is a second cause.

## Test

`faults_beside_other_calls_exceed_timeout.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Several processes fault on one page at different times of an outage, while its file is open with `O_RDWR` | A fault can wait for over 30 s | |

# ci-34: two new tests failed in `.ci/run`

State: fixed

## Found by

`.ci/run` on 42efabef.

## Symptom

`TestOtherLoopServesTheSocketsOfAStalledOne` timed out, and `TestProfileGuide` got unexpected output from `make`.

## Cause

Both were the tests' own.

1. A loop steals only after a batch of its own, so the test's first client to be answered sent more until the second was. If that client belonged to the stalled loop, its further byte could
   follow the running loop's last batch. Three series hung after 3, 11 and 43 runs. The test also read the group's loops without its lock.
2. The guide's `make` inherited `MAKELEVEL` from `make test`, and so printed its directory. The test had only been run directly.

## Fix

The first waits for one answer on each loop's socket, as before, and for no further one. It passed 9,000 runs, and still fails without stealing. The second unsets the variable.

## Test

Those two.

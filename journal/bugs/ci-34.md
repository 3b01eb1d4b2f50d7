# ci-34: four tests had faults of their own

State: fixed

## Found by

`.ci/run` on 42efabef, and 40 repetitions of the newest unit tests beside it.

## Symptom

`TestOtherLoopServesTheSocketsOfAStalledOne` timed out, `TestProfileGuide` got unexpected output from `make`, `TestEveryFieldIsEncoded` decoded another status, and `TestCloseEndsDirectReceiver` panicked.

## Cause

1. A loop steals only after a batch of its own, so the test's first client to be answered sent more until the second was. If that client belonged to the stalled loop, its further byte could
   follow the running loop's last batch. Three series hung after 3, 11 and 43 runs. The test also read the group's loops without its lock.
2. The guide's `make` inherited `MAKELEVEL` from `make test`, and so printed its directory. The test had only been run directly.
3. The fields get consecutive values, and a new one raised the reply's status to 19. Statuses end at 7, and the bits from 16 on are flags.
4. Nothing waited for the server's side of the TLS handshake, which the test's `Close` could interrupt.

`TestOverdueRecheckInvalidatesAll` failed one repetition too. A fill is repeated if any mount changes meanwhile, which then counts as its inode's second. Those repetitions shared their mount
namespace with other tests, as the runner's jobs do not. That cause is from reading, and nothing was changed.

## Fix

The first waits for one answer on each loop's socket, as before, and for no further one. It passed 9,000 runs, and still fails without stealing. The second unsets the variable, the third uses the highest status, and the fourth waits.

## Test

Those four.

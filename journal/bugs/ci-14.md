# ci-14: clusters time out while four packages start theirs at once

State: fixed

## Found by

Two runs of `.ci/run`, at the same stage.

## Symptom

In the first, three tests of `test/deploy` failed after 33 to 51 s: a server did not answer a command, or an append gave `EIO`. In the second, on an otherwise idle machine, one of `test/deploy` failed likewise, and three of `test/mirror` in `nelfs cluster up`, whose etcd kept losing its leader.

## Cause

Inferred: starting the slowest packages first left `test/deploy`, `test/mirror`, `test/operate` and `test/permission` to run together, where long packages had taken some of those four slots. Run by themselves, the four wrote 17 GiB in their first 20 s, with I/O pressure at 62% and then CPU pressure at 79%; those seven failures did not recur in that one run. With the tests' directory frozen for 31 s, two of the deploy tests failed after 32 s, as in the first run. The first guess, a stall from outside, was wrong or incomplete.

## Fix

Each new replica writes its 64 MiB log. `testcluster.RunWithStartSlots` lets all test processes of a machine create at most 24 at a time, and the former order of the packages is restored. The four packages then passed together, beside other work.

## Test

`TestStartSlotsBoundConcurrentReplicas`, and those tests.

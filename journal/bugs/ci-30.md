# ci-30: a server kept the descriptors of event loops that had no socket

State: fixed

## Found by

CI.

## Symptom

`TestKilledClientLeaksNothing` counted 67 descriptors in the server after its load, and 35 before.

## Cause

Each burst of connections started more loops, up to one for each CPU, and a loop never stopped. Each has two epoll instances, an eventfd, a ring and a thread.

## Fix

A group stops its loops without sockets every 5 s. Starting all loops with the server would have kept the count constant too, but gives every idle server a thread and four descriptors for each CPU.

## Test

`TestKilledClientLeaksNothing` fails without the fix, on 32 CPUs.

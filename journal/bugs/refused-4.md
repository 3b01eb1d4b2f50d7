# refused-4: calls time out in fault tests before any fault

State: fixed

## Found by

Runs of `test/fault`.

## Symptom

In `TestUnreachableServer/kill`, a create gave ETIMEDOUT before the kill.

## Cause

Probably [ci-1](ci-1.md): the proxies of these tests run in the test process, which had no timer. That is an inference; the failure did not repeat.

## Fix

That of ci-1.

## Test

That of ci-1.

# ci-27: nelfs upgrade exited with 1 once in a script's set-up

State: open

## Found by

A run of `write_after_upgrade_returns_zero.py` at a load average of 87.

## Symptom

The set-up's `nelfs upgrade` exited with 1. Seven other runs passed.

## Cause

Not known, since the script discarded the command's output.

## Attempts

The script now shows that output.

## Test

That script. None can show a failure whose cause is unknown.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Tests | test gap | `nelfs upgrade` in a script's set-up | It has failed once, for an unknown reason | |

# checks-12: a profile changed the job's ignored signals and its exit status

State: fixed

## Found by

The tester who checked the promises of new code.

## Symptom

Under `nelfs run --profile`, SIGUSR1 killed a job whose shell had ignored it. A job that exited with 0 ended with SIGPIPE if the summary had no reader, and with 1 if its file was full.

## Cause

Go's runtime replaces an ignored disposition with its handler, so the child got the default. An error of the summary's output replaced the status.

## Fix

The supervisor ignores the inherited signals again before it starts the command, and SIGPIPE afterwards. A summary that cannot be written gives a warning.

## Test

`profile_changes_signals_and_status.py`.

# client-2: under `nelfs run`, mutations give ELOOP after a directory has become a symlink

State: fixed

## Found by

The client tester.

## Symptom

Another client runs `mv build build.real; ln -s build.real build`. Every create, mkdir, unlink and rename in `build/objects/` then gives ELOOP, until some call looks `build` up.

## Cause

A predicted mutation carries the whole path. The mount walked again if the reply had `StatusSymlink`, but a mutation's reply has only the errno.

## Fix

It walks again after ELOOP, as after ENOTDIR.

## Test

`TestChangesByAnotherClientApplyToTheNextCall` in `test/preload`, and `library_mutation_gives_eloop.py`.

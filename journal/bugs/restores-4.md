# restores-4: A catch-up copies the encoded names of a locked directory

State: fixed

## Found by

The tester of restores.

## Symptom

A standby caught up before the primary had the key of an fscrypt directory. It counted as in sync, and after a switch the directory had only encoded names.

## Cause

The kernel lists such a directory without an error, and unchanged files are skipped without being opened.

## Fix

Each listing for a catch-up or a comparison checks the key, before and after it reads the names. The catch-up fails with the remedy, and is repeated. The cost is that the volume has one copy while a directory is locked.

A live removal by an encoded name needed no change: the standby cannot apply it, and is dropped before the reply.

## Test

The tests in internal/mirror/replica/fscrypt_test.go, and `catch_up_copies_encoded_names.py`.

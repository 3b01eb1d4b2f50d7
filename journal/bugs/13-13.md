# 13-13: one unusual passwd line locks out every user

State: fixed

## Found by

The first review of the release.

## Symptom

A line that glibc accepts, such as `+::::::`, gave every user EACCES while `status` said ok.

## Cause

The parser refused the whole file.

## Fix

An unusable line grants nothing, affects only its own entry, and appears in `status`.

## Test

`TestUnusableLineIsReportedAndRefusesNobodyElse`, and `identity_files.py`.

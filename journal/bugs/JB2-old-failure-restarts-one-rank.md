# JB2: `synchronize` raises an old failure after the pass was repeated

## Found by

Independent testing of the clients.

## Symptom

A rank had the early outputs of a step that failed, learned of that from its next call, and repeated the pass with its peers. Its
`synchronize` then raised the old failure, so it stayed a pass behind.

## Cause

Only the exception of the very call counted as its report.

## Fix

A delivered `StepFailed` reports the failures of all calls that were made before the caller got any further exception: they belong to the
same or an earlier suspension. After `get_outcome` or the caller's own rejection, a failure counts as reported once a later call has
committed. A rejection says nothing about the earlier step, so `close` still raises that one.

## Failed attempts

Counting `get_outcome` as a report at once was rejected: a rank that only logs outcomes would not be told by `synchronize`, while its peers
are.

## Cost

None.

## Test

`RepeatedPassTest` in `src/client/protocol/client_session_test.cc`.

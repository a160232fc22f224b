# JB9: a later failure hides a join from a late rank

## Found by

Independent testing of the clients.

## Symptom

A rank had the early outputs of the step that a join failed, and was then late for one timeout. It saw only `TIMEOUT` and continued, while
the others restarted, so different positions paired for good.

## Cause

A job keeps one failure that its callers must notice, and the next one replaced it. The same held for `OWNER_CHANGE`. Also, the `StepFailed`
of a call that is rejected behind an open dispatch counted as noticing an earlier call's join, which was not decided yet.

## Fix

While a join or an owner change suspends a job, the root records further failures with that code and their own message. A paused client is
still lost after such a timeout. `MODEL_MISMATCH` at the start keeps its code, since all callers have noticed by then. An early rejection
with another code no longer counts as noticing. The simulator checks that no failure hides a join.

## Cost

A `MISMATCH` or `TIMEOUT` before the job has resumed shows only in the message.

## Test

`RootRoleTest.KeepsTheCodeOfAJoinOrOwnerChangeUntilTheJobResumes` and
`ClientSessionTest.CountsNoJoinAsNoticedAfterEarlyRejectionOfLaterCall`.
